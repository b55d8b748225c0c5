# A rollback could go unnoticed, and replace the newer archive

**Found by** a tester of the recovery fixes, a model.

**Symptom.** If a storage node had joined since the reverted snapshot, 1 of 5 runs lost 26 of 100 objects in the following restore.

**Causes.**

1. The check used the index up to which a leader can *continue* the archive. That omits the last frame unless every copy answers, and the
   copy on a disk that the old map lacks never does. A shard whose lost changes fit in one frame passed.
2. A leader checked once, on the first listing that had a snapshot, while storage nodes were still starting.
3. In a cluster that had been recovered before, a restarted storage node took the rollback for a repeated restore, and began a recovery.
4. The finding applied only within one lineage, so the recovery of any other group ended it.

**Fix.** The check reads the longest copy. After a restart of all replicas, nothing is written before a listing that cannot omit a
file, and for up to 5 s more while any disk that is not marked as down is missing. A directory that has registered since the latest recovery
has already passed the check for a repeated restore, so its newer incarnation proves a rollback. A finding ends only with a restore or
a recovery of its own group, and `recover-quorum` then takes the archive.

**Later fix.** If the lost history and the new one had the same term, only that term's leader could tell their files apart:
[the log could outgrow the archive](bug-rollback-outgrows-archive.md).

**Cost.** After such a restart, the archive and reclamation wait while more than `parity` failure domains neither answer nor are lost.

**Tests.** `tests/deployment/test_index_rollback.py`, and the case `known/rollback_after_storage_restart --add-node`.
