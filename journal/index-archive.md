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
  proceeds in that one case, and `status` reports the lag. A restore from that time can list deleted objects whose bytes are gone.
- Reclamation first made a shard flush whenever it waited. With 600 PUTs and DELETEs per second on 32 shards, that made 4,742 appends
  in 22 s, where the periodic flushes need 726. Each shard now flushes early in bursts of 24, and then once in 8 s: 1,455 appends,
  of which up to 792 are the first burst.
- Appends first had no limit per disk. A disk with 10 s syncs collected one abandoned sync per shard and retry, and the test of a slow disk
  failed. A disk now runs two at a time, and drops those whose deadline has passed.

## Measurements

One run each, on a shared 32-core machine under heavy other load, with all nodes on one disk.

| Quantity | Value |
|---|---|
| Archive of 336,482 small objects in 4 shards | 59 MB per copy, 175 bytes per object |
| Its lag just after 8,400 PUTs per second | 1.0 s |
| Reading and verifying it | 1.1 s |
| The whole `restore`, onto three index nodes | 2.7 s, or 120,000 objects per second |
| Traffic with 600 PUTs and DELETEs per second | 490 bytes per pair and copy, including snapshots |

At that rate 100 million objects would take 14 minutes, and 4 billion 9 hours, through one machine. Neither was run, and the cost in
goodput was not measured.

## What remains

- A restore replaces all shards. The surviving ones lose nothing that they archived, but they stop meanwhile.
- The restore does not list the keys of later records, and there is no directory or S3 target.
- A new leader needs the controller once, for the recovery ID. A shard without a leader holds back all reclamation.
- While fewer than `parity + 1` failure domains work, changes get fewer copies. A restore warns of missing nodes, and refuses if
  more than `parity` domains are missing.
- Damage to the very last frame in every copy looks like a torn append, and that frame is dropped.
- A restore holds the changes of four shards in memory, and a whole copy of the index in a temporary directory.
