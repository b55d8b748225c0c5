# Deleting an erased bucket left its objects at the target

**Found by** an independent tester of the connectors, a model.

**Symptom.** While MinIO was unreachable, a bucket was erased and then deleted. The replication ended as caught up, and MinIO kept every object.

**Cause.** The bucket's deletion removed the records by which the sweep recognizes erased keys, although its replication was still running.

**Fix.** The records stay until the bucket is deleted and has no consumer.

**Cost.** A new command, so that older logs replay as before, and one row for each such bucket and shard.

**Test.** `test_the_deletions_of_an_erasure_outlast_the_bucket` in `tests/feed/test_replication_erasure.py`.
