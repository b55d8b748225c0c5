# On full disks, the archive gave up two of its three copies

**Found by** an independent tester, a model, in [the fix of the full cluster's stall](bug-full-cluster-stalls-with-node-down.md), which introduced it.

**Symptom.** Another program keeps all storage disks full, so the archive gives up a copy. That copy's node is then down for some seconds, and the archive gives up a second.
If the index and the last copy's node are lost before a new snapshot fits, a restore finds no complete archive. It says so.

**Cause.** `remove_first_copies` takes the available disk with the lowest ID. It cannot tell whether a disk that is down still has its copy.

**Fix.** The controller records the disk before its copy is removed. For that snapshot, every leader then removes copies only from that disk, also after a restart.
The record ends once the disk is lost, since its space can then never take the new snapshot.

Requiring all disks is the earlier rule, with which one node that was down stopped all uploads for good, in 3 of 32 runs. A marker file on the other disks was rejected,
because a full file system can refuse even an empty file.

**Cost.** One controller command, query and row. If the selected disk goes down before the new snapshot is committed, and no other has room, nothing is freed until it returns or is marked as lost.

**Tests.** `archive_gives_up_a_second_copy_only_once_the_disk_of_the_first_is_lost` in `crates/simulation/tests/maintenance/full_archive.rs`, and the case `known/full_archive_gives_up_two_copies`.
The case failed 4 of 4 runs without the fix, and passes 24 of 24. That of the stall, `recovery/index_outgrows_archive_headroom --node-down`, passes 24 of 24.

**The first version of this fix could stall a full cluster for good,** as a tester, a model, found. While two of the snapshot's three disks were down, it selected the third, because
that could give up a change file. Its snapshot copy can never be given up, and the record kept the others from doing so. A disk is now selected only if it can give up the snapshot.
The case `recovery/selected_disk_keeps_its_snapshot` shows that.
