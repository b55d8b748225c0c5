# Soon after `recover-quorum`, a restore could still lose all new writes (partly fixed)

**Found by** a tester, a model, in the fix that archives a recovery's changes before its snapshot is complete.

**Symptom.** After the documented procedure, which adds empty index nodes, a restore 18 s later lost every new PUT of 5 to 9 of 16 shards, on disks
of 5 MB/s (3 of 3 runs). It said that the archive was incomplete. Without the empty nodes, 2 of 4 runs lost 15 to 17 s, and it called the archive complete.

**Causes.**

1. The survivor first archived its last minute of changes again. The new changes waited behind those, and a restore cannot see a lag.
2. Leadership moved to a new replica, which has no change from before its Raft snapshot in memory. It left a gap, which only its own snapshot closed.

**Fix.** A new lineage starts after the changes that the listed files already have. A leader that lacks a change reads it from the memory of any other
index node, also without a recovery. A node answers only if it has applied an entry since the group's latest recovery, which can have discarded committed entries.
Finding that end by reading whole files was tried: on slow disks, the archive's writes timed out behind those reads (3 of 3 runs lost over 13 s), so only one copy's last frame is read.
Keeping the leadership on the survivor was rejected: it covers only the transfers for balance, and not those after a failure or for a slow leader.

**Not covered.** On a loaded machine, 3 of 12 runs still lost about 15 s, and the restore called the archive complete. The storage nodes had not listed their files in time, so little or
nothing was archived. A recovery restarts them, and each first checkpoints its archive journal, one entry at a time. In 2 of 2 measured runs, a segment of 14 MB was still there after 18 s at 5 MB/s.
A checkpoint now merges adjacent entries into one write. Side by side on a loaded machine, the case then passed 12 of 12 runs, against 8 of 12. The largest loss fell from 14.1 to 6.7 s,
which is still far above the usual second. Those runs acknowledged 28-49 PUTs instead of 41-102, probably because the longer writes delay them. A restore cannot see changes that were never written. It now says so, instead of only calling the archive complete. Only `status` shows the lag. `archive_stops_during_first_snapshot --quorum` also lost over 10 s in 2 of 8 runs, before the merging.

Changes that no running node has in memory still need the snapshot. A restore says so.

**Cost.** Two requests between index nodes. A leader waits up to 1 s for a node that hangs, after a recovery and before it leaves a gap.

**Test.** The case `recovery/new_replica_breaks_archive_link`. It is still marked as expected to fail, because the lag remains and the case's limit of 10 s has little margin.
`checkpoint_merges_adjacent_entries_into_bounded_writes` guards the merging.
