# `compare` reported an equal directory key at MinIO

**Found by** an independent tester of the connectors, a model.

**Symptom.** With versioning and SSE-S3 at MinIO, the empty key `dir/` always differed in `content`.

**Cause.** MinIO returns such a key's ETag in its encrypted form, of 96 digits.

**Fix.** The ETag of an empty directory key at MinIO is computed from its size, which needs no request.

**Cost.** None.

**Test.** `test_a_directory_key_is_compared_with_sse_s3` in `tests/feed/test_minio_replication.py`.
