# A resent bucket operation undid a later one

**Found by** the check of known issues, a model.

**How it showed.** A resent DeleteBucket deleted the bucket that another client had created again, with its parts. A resent suspension of
versioning lost a version.

**Cause.** Bucket operations had no request records.

**Fix.** The controller records each one under its request ID and content, for as long as a shard does. A change of settings and a
deletion's decision are recorded by the command that applies them. A duplicate gets the original outcome.

**Remains.** CreateBucket and PutBucketNotificationConfiguration are recorded just after they take effect and before they are answered, so
a gateway that dies in between leaves no record.

**Cost.** Two rows in the controller per operation, one more query and command for those two operations, and new commands in format 5.

**Tests.** `tests/cases/known/resent_bucket_operations.py`, and the tests of retried bucket operations in `tests/s3/test_retries.py`. One of
those expected 409 for a retried deletion, and now expects its original 204; it still checks that the new object remains.
