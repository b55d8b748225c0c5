# An empty last part stopped replication to a bucket with SSE-KMS

**Found by** an independent tester of the connectors, a model.

**Symptom.** A later change of such an object's tags became a dead letter, and `compare` failed.

**Cause.** To hash the copy, each part's size was read with a HEAD, which MinIO refuses for an empty part.

**Fix.** The last part ends where the object does, so it needs no HEAD. No other part can be empty.

**Cost.** None.

**Test.** `test_an_empty_last_part_that_kms_encrypts_is_compared` in `tests/feed/test_minio_replication.py`.
