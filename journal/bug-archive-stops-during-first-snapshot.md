# After a recovery, nothing new was restorable until the index was archived again

**Found by** the independent check of recovery, a model.

**Symptom.** With slow disks, a second loss of the index 28 s after a restore or a quorum recovery lost every PUT since the first one.

**Cause.** A recovery starts a new lineage, because it can reuse log indexes. Changes were restored only on top of a snapshot of
their own lineage, which takes as long to write as the index is large.

**Fix.** Each recovery command records a link in the controller: for each shard, the archived state that it imported, or the last entry of the
survivor that it kept. A restore reads the links from the controller's archive, and follows them from the latest snapshot through
any number of lineages. It enters one only from a state that this log has had, and never across a rollback. The writer needs no link. It starts a
lineage with [the oldest unarchived change](bug-new-replica-breaks-archive-link.md) in memory, and a replica keeps its changes while it has no leader or cannot archive.
Keeping the old lineage was rejected: a disk that was down during the restore can return with other changes at the same indexes.

**Not covered.** A backup or a mirror has no archived state on the storage nodes to link to. The mirror follows only once it has the new
snapshot. Changes that no running replica has in memory, as after a clean restart of all of them, still need the snapshot. A restore says so.

**Cost.** A row of the controller.

**Tests.** The case `recovery/archive_stops_during_first_snapshot` and the simulation's
`changes_after_repeated_restores_are_restorable_before_their_snapshots` and `changes_after_a_quorum_recovery_are_restorable_before_their_snapshots`.
