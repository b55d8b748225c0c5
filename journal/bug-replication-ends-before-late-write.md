# A replication could end before its late writes

**Found by** an independent tester of the connectors, a model.

**Symptom.** A PUT was delayed beyond its timeout, and its key was deleted. It then created the object at the target for good if the bucket
had been deleted, if the replication had been stopped and started, or if 0.4.0 had sent it to MinIO before the upgrade.

**Cause.** In each case the checkpoint that knew the write was discarded, or did not describe it.

**Fix.** A deleted bucket's replication stays until its rechecks have ended, unless a new bucket of that name replicates to the same target.
`stop-replication` reads each shard's checkpoint and takes it from its owner, removes the replication, and then fences the checkpoints' write IDs at a groupstore.

**Still open.** `stop-replication` must work while the target is unreachable, and other stores have no fences. It then only warns.
So it does if the removal takes longer than the 0.5 s after which an owner restarts, and can send further writes; another tester found that, and the case `connectors/stop_misses_restarted_owner` shows it.
Two ways to hand the writes to the next replication were
rejected. Without the keys' names, which no erasure would find, each ID needs a fence in every shard of the target, and an outage leaves 256 IDs in each shard here.
A sweep after the restart would also delete the copies of what was deleted during the stop, or kept by `--keep-deleted`.
0.4.0 did not store what it had sent, and deleting whatever appears would delete other writers' objects.

**Cost.** Such a deleted bucket stays in `status` for about 21 minutes. With pending changes, `stop-replication` sends one request for each, or waits up to 5 s for an unreachable target.

**Test.** `test_a_late_put_is_undone_after_its_buckets_deletion` in `tests/feed/test_minio_late_writes.py`, and
`test_a_write_of_a_stopped_replication_cannot_follow_the_next_one` in `tests/feed/test_replication_order.py`. Expected to fail: that test with a partition, and the simulation's
`a_late_write_of_format_4_is_undone_at_another_store`.
