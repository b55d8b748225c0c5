# The index archive

## Problem

In 0.3.0, losing every replica of one shard sent all shards back to the last manual backup. In a trial, the 400 photos
uploaded since were lost although their bytes were on disk, and so were both versions of 200 overwritten ones, because
reclamation had freed the old bytes. The goal: with only the storage nodes and the secret, lose at most 5 s.

## Design

The options were compared by counterexample; only the chosen ones were built.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| What is archived? | Raft commands | A restore must run every release's state machine | The write sets that leaders already send to followers |
| | RocksDB's table files | They mix all shards of a node, and compaction rewrites them | |
| Where do unarchived changes wait? | In rows of the shard, like the change feed | Doubles the index's writes, and a stalled archive fills its disks | In bounded memory on every replica. After an overflow, the leader starts a new snapshot |
| Who writes? | The storage nodes' shard workers | They move only after the down timeout, which is most of 5 s | The shard's leader |
| Where? | Chunks in group files | Reclamation frees them as unreferenced, and repair needs the index that they replace | Files of their own, whose names say what they hold |
| | One file per flush | 86,400 files per shard and day | Append-only files. A new leader, or a failed append, starts another |
| Redundancy | Reed-Solomon | A flush is a few kilobytes, and cannot be appended to a stripe | `parity + 1` copies. Snapshots could be erasure-coded later |
| Two leaders at once | Fence the files | Needs a quorum protocol on the storage nodes | Both write. Every frame is committed data, and replaying it twice is harmless |
| Snapshot | One RocksDB snapshot | Blocks erasure passes for as long as it is read | Each page is read from the current state, and the changes made meanwhile are replayed over it |
| Repair, drain, scrub, erasure, key rotation | A procedure for each | Five ways to get it wrong | All write a new snapshot. A shard keeps its disks, so that costs what copying would |
| Where does reclamation wait? | In release forwarding, lookups and confirmations | Three paths, and a fourth would be forgotten | In the confirmation that already precedes every free |
| Key | Derived from the secret alone | `prepare-restore` replaces it | The secret file also keeps the earlier archive keys |
| Restore | Stream into the index nodes | Damage is found after some shards are imported | Copy into a temporary backup first, and restore that |

A new snapshot is also written when the changes exceed the old one's size (and 1 MiB). So the archive's traffic is a constant
multiple of the changes, and it holds up to three snapshots' worth of bytes per copy.

Counterexamples that shaped the files' order:

- Ordering by log index loses data. A deposed leader commits a snapshot at index 105, and removes its successor's file that
  starts at 100 and reaches 200. So files are ordered by term.
- A deposed leader that keeps archiving its successor's entries could confirm index 210 to reclamation, and have that file removed by
  the successor's snapshot at 205. So a leader archives no entry of a later term.
- A restore restarts log indexes, and a quorum recovery reuses them. So each file names the controller's recovery ID.
- A shard's changes can name a data key that the archived controller lacks. So a shard first waits for the controller's archive,
  for at most a second, because a controller that is down must not stop the shards' archives.

## Wrong guesses

- The archive first wrote until `ENOSPC`. In the simulation it then took the space that compaction needs, and a nearly full disk
  was never compacted. It now leaves that reserve.
- If no disk has room, waiting for the archive would deadlock: deletions cannot be archived, so nothing is freed. Reclamation
  first proceeded in that one case. Disks now [keep space for a snapshot](bug-full-disks-free-unarchived-deletions.md) instead.
- Reclamation first made a shard flush whenever it waited. With 600 PUTs and DELETEs per second on 32 shards, that made 4,742 appends
  in 22 s, where the periodic flushes need 726. Each shard now flushes early in bursts of 24, and then once in 8 s: 1,455 appends,
  of which up to 792 are the first burst.
- Appends first had no limit per disk. A disk with 10 s syncs collected one abandoned sync per shard and retry, and the test of a slow disk
  failed. A limit of two at a time fixed that test, but not [the number of syncs](#one-sync-per-disk).

## One sync per disk

Each shard first synced its own file on three disks every second. With 32 shards on 8 disks that is 12 syncs per disk and second,
and with 256 shards 96. The test of slow syncs (80-120 ms) found it: the disks did little else, and a third to two thirds of 3,500 PUT/s were refused.

Rejected without a trial: a longer flush interval weakens the 5 s bound, and still grows with the shards. `syncfs` would wait for every other
file's dirty pages. One file per index node needs another format, and a shard's files could no longer be removed alone.

3,500 PUT/s of 4 KiB through one gateway, on tmpfs without TLS. Each row adds to the one above. One run each unless stated.

| Design, with syncs of 80-120 ms | Median PUT, ms: steady; during snapshots | Refusals after a cold start end in second |
|---|---|---|
| 0.3.0, without an archive | 355 | 2-3 |
| A sync per append | 684 during the first snapshots | Not within 8 |
| A journal per disk; all shards flush on the second | 410; 520-680 | 3 |
| One archive sync at a time | 410; 490-600 | 4 |
| A snapshot is synced every 4 MiB and at its commit, not after each page | 410; 490-700 | 5 |
| A pause after each batch; short snapshots in the journal | 420; 420-560 | 2-4, in 25 runs |
| The same, but short snapshots synced directly; not kept | 450-530 during the first snapshots | 3-5, in 6 runs |

The two rows without a gain of their own bound what a PUT's sync can queue behind, and the syncs of a large snapshot.
While all shards write snapshots on such disks, the archive lags by about 5 s. The remaining refusals are those of a gateway's limit,
which starts at 512 and takes about 2 s to reach the 1,600 requests that are in flight.

With syncs of 3 s no append meets its timeout, and the retries took every other sync, so `status` showed 6 s. After two such batches the journal pauses for 6 s.

| 256 shards with syncs of 2-10 ms, for 30 s | Median PUT; p99, ms | The archive's lag at the end |
|---|---|---|
| 0.3.0 | 31; 42 | |
| A sync per append | 51; 67 | About 30 s: 224 of the 257 first snapshots were written |
| A journal per disk, and one sync at a time | 30; 49 | Under 1 s |

The first version of the journal had a fault, which the [independent check](independent-check.md#check-of-040) found. It entered a short snapshot under its
committed name before the rename. If the writer timed out and removed the partial file meanwhile, the entry outlived an erasure. Entries now name the
file without its state, and each file has one change at a time.

## A long erasure looked blocked

An erasure pass waits for the new snapshots in steps of 10 s, and took each expired step for a failure. With 256 shards and syncs of 50 ms, `admin erase`
failed after 25 s with "it is being written", and it would have on any large index. The wait now tells progress from a blocker: an error that has not
cleared, a snapshot that failed twice, or a lag of 15 s.

The test of that found a second cause. A removal waited for the checkpoint of any closed segment with the file's entries, which takes one sync per shard, and
its retries failed meanwhile (14 of 20 seeds, even on eight disks instead of three). A removal now overwrites those entries, as it does in the open segment.

That test's timeout rose from 120 to 180 s of simulated time. A model that did not make the change reviewed it: the workload and the assertions are the original ones, and the timeout
only detects a hang. The pass takes 76 to 79 s after its blocker has cleared, which left the set-up little room. A slower pass is now noticed 60 s later; its duration is no promise.
The test passed over 90 runs without a failure.

## Frees in bursts

The archive cost a fifth of the goodput, with a tail that barely depended on the rate. One flush ends the waits of all storage nodes, so all of
them punched a second's holes at once. 4,500 photo cycles/s over HTTPS on 12 cores, in windows of 10 s, one run each. Other cores were loaded.

| Build | p99 by window, ms | CPU per cycle, us: gateway, storage, index | Disk use |
|---|---|---|--:|
| 0.3.0 | 58, 61, 57 | 852, 695, 338 | 1.22 |
| A sync per append | 123, 145, 157, with up to 2% steal | 976, 854, 421 | 1.34 |
| The journal | 123, 248, 255 | 954, 874, 407 | 1.30 |
| The journal, and frees that do not wait (unsafe) | 62, 55, 87 | 866, 762, 384 | 1.23 |
| The journal, and a random delay of up to 1 s after the wait | 62, 56, 73 | 878, 774, 394 | 1.35 |

The delay is kept, and is at most twice the wait, so an idle cluster frees at once. The bursts also cost 100 us of storage CPU per cycle.
Not tried: a release is usually archived before it reaches its disk, so a log index in each release could remove most waits, and the extra disk use.

The wait had a second effect. The policy compared the disk's dead bytes, without those of running jobs, with its threshold for punching. A job now
runs for a second or two, so that count was too low, and punching started late and in a burst. It now counts all dead bytes (cb45612).
7,500 photo cycles/s over HTTPS on the reference setup, CPU family 26, for 30 s after a warm-up of 5 s:

| Build | p99 by window of 10 s, ms; one run after another | CPU per cycle, us | Disk use |
|---|---|--:|--:|
| 0.3.0 | 141, 109, 114, with 3% steal; 59, 83, 73 | 1,762; 1,651 | 1.23 |
| Before | 285, 140, 124; 281, 105, 268; 342, 103, 103 | about 1,800 | 1.46-1.49 |
| Before, profile-guided | 309, 82, 92; 257, 101, 85 | 1,675-1,749 | 1.45-1.50 |
| After | 65, 105, 136; 73, 85, 187; 68, 70, 78 | 1,690-1,730 | 1.34-1.39 |

The remaining peaks coincide with bursts of punches, and with the index's first periodic pass and snapshots.

## The mirror

A directory or an S3 bucket can hold one more copy. These options were also compared by counterexample.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who writes it? | The writer, as one more disk | A slow bucket delays the 5 s bound, and each failure costs a new snapshot | A second task of the leader reads verified frames back from the storage nodes |
| Where is it named? | In the controller, like a replication target | The restore needs it when the controller is lost | In the index nodes' configuration. They serve it to the restore, and compare what they see |
| Freed bytes | Check each restored entry on the disks | Takes as long as `fsck`, and finds the loss too late | Reclamation also waits for the mirror |
| Appends | Overwrite a file's last object | A PUT that arrives after its timeout shortens the file | Immutable parts. Sixteen short ones are written again as one |
| Completeness | The frames alone | A lost last part looks like an idle shard, although its deletions were freed | An empty marker whose name has the last index |
| An abandoned mirror | Refuse one that is behind the storage nodes | A mirror that was only unavailable is behind too, and is safe | Each file names the mirror for which its leader waited |
| What does a restore read? | Both copies together | A later file with a gap before it makes a usable mirror incomplete | One of them, by `--from-mirror` |
| A bucket with versioning | Remove each version | More permissions and code | Refused |

With MinIO on loopback, the tests of erasure, damage and a restore under load also passed, once each. So did a restore of 16,060 objects
from 32 MB in 69 parts and markers. The mirror's CPU cost was not measured.

## Unwritable disks

A first append created its file before its journal entry failed, so each retry left an empty file until the next snapshot. A disk now
removes those before it creates another. A restore also needed a checkpoint, so a full, failing or read-only disk hid its copies.
The journal's entries are now applied in memory in that case. Ignoring them would lose acknowledged deletions after a power loss.

## CPU cost

The target is 3% of goodput. 8cf9e50 alternated with a build of it that has no change log, writers or wait before a free, both without LTO.
`scripts/benchmark lifecycle` ran for 20 s on four cores of a loaded machine, with up to 15% steal. The noise exceeds the effect, so the last
column uses the gateway, which does no archive work, as a control.

| Load | Archive | CPU per cycle, us | (Index + storage) / gateway |
|---|---|---|---|
| 3,000 small cycles/s, 40,000 objects | With | 918; 1,112; 1,009 | 2.33; 2.10; 2.30 |
| | Without | 931; 1,093; 919 | 2.20; 1.97; 2.17 |
| 900 photo cycles/s, 8,000 objects | With | 2,966; 3,786; 2,851 | 1.84; 1.71; 1.77 |
| | Without | 3,107; 3,580; 3,268 | 1.71; 1.68; 1.69 |

By that control the archive adds 4.0-4.3% of CPU for small objects, and 0.9-4.8% for photos, so **the target is missed at these rates**.
The archive's own functions have 0.2% of a profile's samples. The rest is probably messages whose number does
not follow the load: each storage node asks every group for its read index and its archive up to five times per second.

Tried and not kept: the controller's leader runs that wait for all storage nodes. It is the last row below.

**Near saturation the archive costs little CPU, but doubles the p99.** Three builds without LTO alternated on 16 cores of CPU family 26, at 6,000 photos/s for 15 s.
The first is an hour of commits newer than the others. There were only 20,000 live photos, a third of the reference load's, so the bytes that wait for the archive are a large share.

| Build | p99, ms | CPU per cycle, us | Disk use | Steal, % |
|---|---|---|---|---|
| With the archive | 344; 200; 174 | 2,164; 2,148; 2,145 | 1.92; 1.89; 1.98 | 10; 1; 4 |
| Without | 83; 72; 92 | 2,129; 2,027; 2,131 | 1.39; 1.38; 1.41 | 2; 2; 5 |
| With one wait for all storage nodes | 266; 147; 186 | 2,083; 2,100; 2,136 | 1.86; 1.87; 1.82 | 5; 1; 2 |

The cause is not known. Suspects are frees that still come in bursts, and [first touches](slow-seconds.md) of the additional memory.

## Measurements

One run each, on a shared 32-core machine under heavy other load, with all nodes on one disk.

| Quantity | Value |
|---|---|
| Archive of 336,482 small objects in 4 shards | 59 MB per copy, 175 bytes per object |
| Its lag just after 8,400 PUTs per second | 1.0 s |
| Reading and verifying it | 1.1 s |
| The whole `restore`, onto three index nodes | 2.7 s, or 120,000 objects per second |
| Traffic with 600 PUTs and DELETEs per second | 490 bytes per pair and copy, including snapshots |

## 105 million objects

Four index nodes and three gateways of 8 cores, and twelve storage nodes of 2, each on its own virtual machine with ext4. 32 shards, and internal TLS.
About 140,000 PUT/s of 24 bytes filled it in 13 minutes. In the last 150 s the archive's lag was 0.3-1.4 s. Its three copies then took 52 GiB,
or 177 bytes per object and copy. Every node was killed under that load, and every index directory deleted.

| Restore, with cold caches | Copy and verify | Import | In all | The command's CPU time |
|---|--:|--:|--:|--:|
| Four shards at a time, on one task | 174 s | 189 s | 367 s | 332 s |
| A task per shard on 8 threads, and 16 imports at a time (1740888) | 149 s | 235 s | 388 s | 210 s |

The first restore lost 13 of 2,351 tracked PUTs, all from the last 0.9 s. The command took about 1.1 GiB of memory and 16 GiB of temporary files.
It kept one core busy while it copied, so I took that core for the limit. **Several cores were no faster**, although the second archive had almost no change files, and
that commit is reverted. The limit is probably the disks, at about 110 MB/s; that was not confirmed.

Reads worked as soon as a gateway had started. The new archive's first snapshots took over 2 minutes. The search for moved fragments looked up 316 million records
in about 21 minutes. The verification that follows it was not awaited, so `fsck` has no result at this size.

## An unmounted mirror

The first directory mirror failed only if its directory was absent. An independent check replaced it by an empty one, as an unmount does. The mirror continued there,
reclamation followed it, and a restore from the real one left 178 of 573 chunks unreadable. The files are now in a subdirectory that only the operator creates.
A marker file would do too, but an unmount could fall between its check and the write.

## What remains

- The simulation does not run the mirror.
- A restore wrongly refuses a mirror as outdated if a group had no change since the mirror was added or the index was restored, and then wrote a file
  under a new leader while the mirror was failing.
- If an operator names an abandoned mirror again, and no storage node has a later archive file, nothing shows that it is outdated but its printed times.
- A PUT that reaches the mirror after its timeout can bring back a removed part, until the next listing a minute later.
- A new leader needs the controller once, for the recovery ID. A shard without a leader holds back all reclamation.
- While fewer than `parity + 1` failure domains work, changes get fewer copies. A restore warns of missing nodes, and refuses if
  more than `parity` domains are missing.
- Damage to the very last frame in every copy looks like a torn append, and that frame is dropped, [with a notice](bug-damaged-last-frame-is-dropped.md).
- A restore holds the changes of four shards in memory, and a whole copy of the index in a temporary directory.
