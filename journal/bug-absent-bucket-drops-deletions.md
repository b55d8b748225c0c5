# Deletions were dropped while MinIO lacked its bucket

**Found by** an independent tester of the connectors, a model.

**Symptom.** MinIO ran without its volume for a while. The objects that were deleted or erased meanwhile stayed there for good, and the receipt named no gap.

**Cause.** The 404 of a HEAD has no body, so `NoSuchBucket` counted as an absent key.

**Fix.** A 404 whose `x-minio-error-code` is not `NoSuchKey` needs the confirmation by a GET.

**Second fix.** Other stores send no such header, and their 404 was still taken for an absent key. Now every 404 needs that GET, unless it says that the key is absent:
by MinIO's header, or by `x-groupstore-state`, which a groupstore now sends for every absent key.

**Cost.** One more request for each new key, at a target that is neither MinIO nor a groupstore of this release.

**Test.** `test_a_deletion_outlasts_a_minio_that_lacks_its_bucket` in `tests/feed/test_minio_replication.py`. It runs with and without that header.
