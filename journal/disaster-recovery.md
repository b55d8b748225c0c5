# Restoring an index that is older than the disks

## Problem

Reclamation frees what the index does not reference, and the controller issues IDs from counters. A
restore moves both back in time, while the storage disks stay current. The options below were compared
by counterexample; only the chosen ones were built.

| Question | Rejected | Counterexample | Chosen |
|---|---|---|---|
| How do IDs stay unique? | Add a margin to each counter | Restoring one backup twice issues the same IDs twice | The secret file counts restores, and restore N issues IDs from N × 2^24 |
| | Use the wall clock as a floor | Depends on clocks, and on under one ID per second | |
| How are old processes excluded? | Ping the nodes in the backup's map | A paused node, or one added later, resumes a reclamation pass against the restored index | A restore requires a new cluster key |
| When does the hold start? | A command after the import | A waiting storage node registers first, and gets a used incarnation and a map without the hold | Apply `Command::Recover` to the rows in memory, and import the controller last |
| In which order are groups exported? | The controller first | A shard then references a disk or bucket that the map lacks | The controller last |

A disk that registered after the backup gets a new disk ID, but already has group files. New disks
therefore start at the raised incarnation floor too, instead of at 1.

A restore applies to the whole index. Restoring one shard under a running cluster would need the same
exclusion of old reclamation passes, without the new key.

## An outdated secret

The restore count is only as current as the secret file. The deployment guide recommends an offline copy,
and preparing a second restore from that copy selected the first one's ID range again.

| Option | Verdict |
|---|---|
| Choose the range at random | There are 255 ranges, so two restores collide once in 255 times. |
| Ask the storage nodes during the restore | They are stopped then, and cannot start without a controller. |
| Each storage node compares its group files with the controller before it registers | Chosen. A file's incarnation that the controller has not issued raises every counter to the next range. |

A gateway could create a bucket before that check, so CreateBucket waits for one known storage directory.
A backup that was taken after a restore also raises the range by itself.

## What remains

- A storage node that was down for the whole life of the earlier restore shows nothing. If it starts first,
  IDs of the used range can be issued until another node starts.
- Records name their owner, so a scan could re-link fragments that moved after the backup. It is not built.
