# The sweep after an erasure stored the erased names again

**Found by** the independent check's list of contradictions, a model.

**Symptom.** After a receipt that named a replication's target, the target became reachable, and the erased names were in the index's files again.

**Cause.** The sweep found those keys in the target's listing, and gave them to their shards as feed entries and tasks.

**Fix.** The sweep deletes a key that has an erasure's record itself, and never saves such a key as its position. A key that the target
refuses to delete makes the sweep repeat, and `status` shows the error without the name.

**Limit.** A listing still stores the name of a target's object that has no such record, such as one whose deletion was lost in a gap before the erasure.

**Cost.** One more index query for each listed key that is absent here. The target is listed again every few seconds while it refuses such a deletion.

**Test.** `test_a_sweep_stores_no_erased_name_and_outlasts_a_refused_deletion` in `tests/feed/test_replication_erasure.py`.

**Regressions.** Another tester found that the repeated sweep kept `--prune`, and so deleted later writes at the target, and that it never ended after
`--keep-deleted` was set. A repeat no longer prunes, and only a failure or a deletion causes one. That file has a test of each.
