# Some resent bucket operations got the wrong answer

**Found by** a tester of retries, a model, in the fix of `bug-resent-bucket-operations.md`.

**How it showed.** The C++ SDK's retry of a setting always got 409. A DeleteBucket that had got 404 deleted a later bucket when it was resent.

**Cause.** A duplicate of that SDK was refused without a look at the bucket. `NoSuchBucket` was not recorded.

**Fix.** Such a duplicate succeeds while the bucket has the value that it sets. An authenticated DeleteBucket records its `NoSuchBucket`.

**Cost.** One command in the controller for each such 404.

**Tests.** `tests/cases/consensus/cpp_retry_of_bucket_setting.py` and `resent_bucket_deletion_after_404.py`.
