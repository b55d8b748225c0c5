# A key that ends in `__XLDIR__` changes another key's copy at MinIO

**Found by** an independent tester, a model, from the code. Another model reproduced it.

**Symptom.** A PUT of `album__XLDIR__` overwrites MinIO's copy of `album/`, and its deletion deletes that copy. The replication is caught up and has no dead letter.

**Cause.** MinIO stores `album/` under the name `album__XLDIR__`, and accepts that name from clients too. `head_object` in `crates/targets/src/s3/mod.rs` refused only the keys with empty segments as aliases.

**Fix.** Such a key becomes a dead letter, like one with `//`.

**Test.** `test_a_key_with_the_directory_suffix_spares_the_directory_key` in `tests/feed/test_minio_directory_keys.py`.
