# An erasure that waited for MinIO lost its other deletions

**Found by** an independent tester of the connectors, a model. No release had it.

**Symptom.** An erasure waited for a key that MinIO does not list, and the outage exceeded `--feed-retention`. The erased keys that MinIO does list stayed there too.

**Cause.** The wait began before the deletions were recorded, and ended the other shards' work. The retention then removed them from the feed.

**Fix.** A shard records all its deletions before it waits, once, and the other shards finish their part.

**Still open.** The unlisted key itself stays at MinIO if its deletion passes the retention. The receipt names the target.

**Cost.** The records are also stored if the target then receives the deletions.

**Test.** `test_the_deletions_of_a_waiting_erasure_outlast_the_feeds_retention` in `tests/feed/test_minio_erasure.py`.
