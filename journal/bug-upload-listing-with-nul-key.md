# A key with U+0000 broke ListMultipartUploads, and stopped lifecycle rules

**Found by** the independent check of request histories, a model.

**Symptom.** With uploads for `a` and for `a` followed by U+0000, paging omitted one. With a page of each, every listing
got `SlowDown`, and a rule that aborts uploads expired nothing in the bucket.

**Cause.** An upload's row key separates the object key from the ID by a NUL, which it does not escape. So a shard's
order differed from the order in which the gateway merges shards, and the merge made no progress.

**Fix.** Stored row keys cannot change, so `UploadScanner` visits them in the order of the listing. The start of a page
separates the key from the ID by a byte that UTF-8 lacks.

**Cost.** None was measured. The format is unchanged.

**Tests.** `tests/cases/history/upload_listing_with_nul_key.py`, `tests/cases/history/lifecycle_blocked_by_nul_key.py`,
`tests/s3/test_upload_listings.py`.
