# After a partition, the archive could alternate between two unreachable disks

**Found by** the project's own list of open risks: a restore had lost 3.5 s after a partition, and no bound was known.

**Symptom.** With two of five storage nodes cut off, a restore 3.1 s later lost the last 2.9 s, and one 25 s later 0.9 s. That is the
timeout of one append, and within the promised several seconds after another fault. But if only one index node was cut off from them,
they stayed up in the map, and in the simulation some of its shards never completed an append again, so none of their bytes were freed.

**Cause.** A disk that timed out was avoided for 3 s, which is also the timeout. So when the next file failed on the second disk, the first was chosen again.

**Fix.** A disk whose last write failed ranks last, whatever the failure, until the archive is current.

**Not covered.** The first timeout remains: a shorter one would make one slow disk cost new snapshots. Each attempt still reaches its other disks,
so the loss is about 3 s while one of a file's disks answers. A leader that reaches no storage node lags until it does, and `status` says so.

**Cost.** None.

**Test.** `leader_that_cannot_reach_two_storage_nodes_archives_on_the_others`.
