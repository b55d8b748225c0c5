# Relinking after a recovery

## Problem

A restore or a quorum recovery returns the index to a point before later drains, repairs and compactions. Untouched objects
then pointed at freed bytes (90 of 400 after three drains), while their fragments were on other disks, unreferenced. The release
of the hold freed those too. Chunks that had lost only some fragments counted as healthy until the next scrub.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Free no moved fragment until the next backup | Makes drains and compaction depend on backups, and does nothing for a lost disk or a stale survivor. |
| A command that links a location below its fence, allowed during the hold | Breaks the invariant that every proof of death rests on. Release rows, the disks' lists of dead records and finished evacuations would each need an exception. |
| Always copy the found fragments, and commit a normal relocation | Safe, but needs as much free space as was moved, during a hold that frees none. |
| A normal relocation to the found location, and a copy only if that is refused | Chosen. |

The last one works because fences only rise: a location that the lost log referenced was unfenced then, and so is unfenced in
the older shard. Disks merely delay their fences until the scans have ended. If a fence comes first anyway, the fragment is copied,
so the delay is an optimization and not a condition of safety.

The disks report what they find into rows of the chunk's shard, because a drain that shrinks the cluster re-encodes chunks, and no
single disk can then tell that a new encoding is complete. `fsck` uses the same rows for its findings.

A disk learns of a recovery from an ID in the controller, which it compares with a file of its own. The hold alone would miss a
directory that starts after the release. A jump of the incarnation would miss one that restarted often in the lost history.

## Wrong guesses

- The first worker trusted its cached map. It took fragments on a disk that had just registered for missing, and reported readable
  chunks as lost for one round. It now waits for the current map.
- Fragments under a data key that the backup lacks looked linkable. `fsck` needs no key, so it would have reported them as healthy.
  They are left alone, and `encrypt-objects` now refuses to run until a backup holds the current key.

## Checks

`crates/simulation/tests/maintenance/recovery.rs` passed 400 seeds for each of a restore, a stale survivor and a stale controller.
Twelve disks [scanned](index-archive.md#105-million-objects) about 250,000 records per second in all.
