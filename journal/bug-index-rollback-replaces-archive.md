# A rollback of all index nodes destroyed the archive

**Found by** the independent check of the known bugs, a model.

**Symptom.** After all index directories were reverted, `reclaim` freed the bytes of 200 later objects, and a restore from the
archive recovered none of them.

**Cause.** A new leader dropped an archive that was ahead of its log, and its next snapshot removed those files.

**Fix.** The archive holds only committed changes, so a file with a later term or index than the leader's log proves a rollback.
So does a change of an earlier term at an index that the log has in a later one. The leader stores that finding as a file in the
archive, because its log soon grows past the evidence. Until a recovery, no leader writes that archive, so no disk frees the
shard's bytes, and `status` names the cause and the remedy.
A later tester found that a storage node that had restarted or joined since the snapshot began a recovery by itself, which
replaced the archive. If the controller has never been recovered, such a node now logs the rollback and waits. The same tester let
the log outgrow the archive in the same term, so a file of the leader's own term that another process wrote now counts too.

**Later fixes.** [A rolled-back shard served its old state](bug-rolled-back-shard-serves.md), and
[a rollback could still go unnoticed](bug-rollback-unnoticed.md).

**Cost.** A new kind of archive file. A new leader that finds no archive starts none while more than `parity` failure domains
neither answer nor are marked as lost.

**Tests.** `known/rollback_after_storage_restart`, `known/rollback_outgrows_archive`, and the case `known/index_rollback_frees_live_bytes`, also with `--restart-all --map-change`.
