# `compare` reports an equal directory key as different at MinIO with SSE-S3

**Found by** an independent tester, a model.

**Symptom.** If MinIO's bucket has SSE-S3, `compare --metadata` reports `content` for each nonempty object whose key ends in `/`, and `--resync` writes it again. The bytes are equal. Versioning does not matter.

**Cause.** MinIO answers the HEAD of such a key with another ETag than the listing's. `head_object` in `crates/targets/src/s3/mod.rs` distrusted the ETag of a directory key only if the object was empty.

**Fix.** It distrusts the ETag of every directory key at MinIO.

**Cost.** Such a copy is read and hashed whenever it is compared.

**Test.** `test_a_nonempty_directory_key_is_compared_with_sse_s3` in `tests/feed/test_minio_directory_keys.py`.
