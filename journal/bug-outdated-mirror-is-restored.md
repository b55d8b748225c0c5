# A restore accepted an outdated mirror, and refused a good one

**Found by** the independent check of the known bugs, a model.

**Symptom.** After an operator created the directory of an unmounted mirror anew, a restore from the real one left 100 of 100
objects unreadable. An abandoned mirror was accepted once the storage nodes' archive files were lost. A current one was refused
after a change of leader.

**Cause.** A mirror was identified by its path, and the only evidence against it was in the names of the archive files.

**Fix.** Before a disk frees bytes, it stores the log position of each group on which it relies, in `reclamation-floor`. A
restore compares the mirror's contents with the floors of all disks, so it does not matter why the mirror is behind. Files now
name the configured mirror at once, which ends the wrong refusal. `--accept-outdated-mirror` restores a refused mirror, since it
may be the only copy.

**Cost.** A new file on each disk. With a mirror, one write and two syncs for each confirmation that finds a changed index, which is
about one per second and disk while objects are deleted. Without one, at most one per minute. The effect on latency was not measured.
A disk without a free block frees bytes before it can record that.

**Tests.** The cases `known/recreated_mirror_directory`, `known/abandoned_mirror_is_restored` and `known/good_mirror_refused`, and
`test_reverted_mirror_is_restored_only_if_the_operator_accepts_it`.
