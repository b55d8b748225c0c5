# Deletions were dropped while MinIO lacked its bucket

**Found by** an independent tester of the connectors, a model.

**Symptom.** MinIO ran without its volume for a while. The objects that were deleted or erased meanwhile stayed there for good, and the receipt named no gap.

**Cause.** The 404 of a HEAD has no body, so `NoSuchBucket` counted as an absent key.

**Fix.** A 404 whose `x-minio-error-code` is not `NoSuchKey` needs the confirmation by a GET.

**Still open.** Other stores send no such header, and their 404 is still taken for an absent key. A GET for each absent key would confirm it, which was not tried.

**Cost.** None.

**Test.** `test_a_deletion_outlasts_a_minio_that_lacks_its_bucket` in `tests/feed/test_minio_replication.py`. It is expected to fail without that header.
