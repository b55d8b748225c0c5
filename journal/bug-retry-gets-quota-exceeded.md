# Retry gets quota exceeded

**Found by** the independent check of known, a model.

**Symptom.** The retry of a committed write gets QuotaExceeded, NoSuchBucket, 400 or 404.

**Fix** (fixed). Retries get their outcome at a quota, without the source bucket, and after its re-creation. Repeated
completions are recorded.

**Test.** `tests/cases/known/retry_gets_quota_exceeded.py`, `tests/cases/known/copy_retry_without_source_bucket.py`,
`tests/cases/history/copy_retry_after_bucket_recreation.py`, `tests/cases/history/completion_outcome_not_recorded.py`.
