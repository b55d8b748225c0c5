# The retry of a committed write got an error

**Found by** the independent check of known issues, and that of request histories, a model.

**Symptom.** A retry got `QuotaExceeded` if its first attempt had filled the bucket. A copy's retry got `NoSuchBucket`
without its source bucket, and 400 after that bucket's re-creation. A completion that had got 200 got 404 when resent.

**Cause.** The quota and the source bucket were checked before the request's record was looked up. A copy's fingerprint
had its source bucket's ID. The repetition of a finished completion was answered without a record.

**Fix.** Before those two refusals the gateway looks for a record. The fingerprint has the bucket's name, and the old
one is still looked up. A repeated completion is committed as a confirmation.

**Cost.** One or more queries before such a refusal, and a commit for a repeated completion.

**Tests.** `tests/cases/known/retry_gets_quota_exceeded.py`, `tests/cases/known/copy_retry_without_source_bucket.py`,
`tests/cases/history/copy_retry_after_bucket_recreation.py`, `tests/cases/history/completion_outcome_not_recorded.py`.
