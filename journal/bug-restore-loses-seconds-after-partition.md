# A restore loses up to about 3 s just after a partition

**Found by** the project's own list of open risks: a restore had lost 3.5 s after a partition, and no bound was known.

**Symptom.** Two of five storage nodes were cut off just before a flush. A restore 3.1 s later lost the last 2.9 s of PUTs, and one
25 s later 0.9 s. One run each.

**Cause.** A flush waits up to 3 s for all copies, and later changes wait for that flush.

**Not changed.** That is within the promised several seconds after another fault. A shorter timeout would make one slow disk cost new
snapshots. Each attempt still reaches its other disks, so the loss stays near one timeout while one of a file's disks answers. No bound is
proved. A leader that reaches no storage node lags until it does, and `status` says so.

**Ruled out.** A disk that timed out is avoided for 3 s, which is also the timeout, so a leader that alone cannot reach two nodes might alternate between
them forever. The simulation did not show that. Such a disk now ranks last anyway, until the archive is current.

**Test.** `leader_that_cannot_reach_two_storage_nodes_archives_on_the_others`, which passes with and without that ranking.
