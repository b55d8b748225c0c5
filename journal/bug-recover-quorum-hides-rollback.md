# `recover-quorum` of the controller hid the rollback of other shards

**Found by** a tester, a model.

**Symptom.** Five index nodes were reverted, and two of the controller's did not return. After `recover-quorum`, the shards that still had a majority
answered `NoSuchKey` and replaced their newer archives.

**Cause.** Those shards could list their archive only once the controller answered, and that had started a new lineage. The check read only files of its own lineage.

**Fix.** A restarted group also checks the files of other lineages that are from the same log: those with the same range of IDs, and without a recovery's
margin between their term and its own. The findings already had that rule.

**Cost.** If `--ignore-archive` continues from a survivor that missed an earlier recovery of its group, that recovery's archive can count as a rollback.

**Test.** The case `known/recover_quorum_hides_rollback`.
