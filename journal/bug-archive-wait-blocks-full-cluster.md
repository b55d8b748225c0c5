# A full cluster waited forever for an archive that fitted nowhere

**Found by** a model that tested [the fix](bug-full-disks-free-unarchived-deletions.md) which made reclamation always wait.

**Symptom.** After all large objects of a full cluster were deleted, nothing was freed. That took tags on a cluster with more disks than
archive copies, or a restart of the index while one of the archive's nodes was down, or a cluster that 0.4.0 had filled.

**Cause.** Gateways judged the space by the emptiest disk, which held no archive and so needed no headroom. With two disks that had room, every
snapshot also chose a third, and failed there. And 0.4.0 left no headroom at all.

**Fix.** Gateways compare each disk with the largest shard's headroom. After a refusal, the writer measures the disks, chooses the emptiest, and
tries one copy less each time. If not even one copy has fitted for 5 s, it removes the copies of its old files on their first disk,
provided that all others are whole. The new snapshot fits there, and its commit frees the other disks. Freeing object bytes as a last
resort was rejected, because a restore would then have unreadable objects.

**Not covered.** A program that keeps taking every free block, and a cluster with `--parity 0`, whose archive has no copy to give up.
The case shows them with `--growing-files` and `--no-parity`, as expected failures. A node that was down [could still block it](bug-full-cluster-stalls-with-node-down.md).

**Cost.** While disks lack the headroom, the archive can have a single copy, until reclamation has made room for the others.

**Tests.** The case `recovery/index_outgrows_archive_headroom`, also with `--node-down` and `--no-headroom`.
