# On full disks, the archive can give up two of its three copies (open)

**Found by** an independent tester, a model, in [the fix of the full cluster's stall](bug-full-cluster-stalls-with-node-down.md), which introduced it.

**Symptom.** Another program keeps all storage disks full, so the archive gives up a copy. That copy's node is then down for some seconds, and the archive gives up a second.
If the index and the last copy's node are lost before a new snapshot fits, a restore finds no complete archive. It says so.

**Cause.** `remove_first_copies` takes the available disk with the lowest ID. It cannot tell whether a disk that is down still has its copy.

**Not fixed.** Requiring all disks is the earlier rule, with which one node that is down stopped all uploads for good, in 3 of 32 runs. That bug needs fewer faults, so its fix stays.
A durable record of the removal would tell the two states apart, but needs space on full disks or a new controller command. That was not tried.

**Test,** expected to fail: `tests/cases/known/full_archive_gives_up_two_copies.py`.
