# A MinIO with suspended versioning keeps an erased key (open)

**Found by** an independent tester, a model, in [the fix for unlisted keys](bug-erasure-misses-unlisted-keys.md).

**Symptom.** `photo/1` is deleted, and `photo/1/thumbnail` is erased during an outage. The receipt says `erased` and names the target, but MinIO keeps the key, also after `--prune`.

**Cause.** The delete marker of `photo/1` hides the key from the sweep. The erasure waits for the target only if an answer had a version ID, and such a bucket sends none.

**Rejected.** `x-amz-delete-marker` does not tell it either. MinIO's answers to the PUT, the HEAD and the DELETE have the same headers as in an unversioned bucket.
Only a HEAD after the deletion differs, which is too late if the parent is erased too.

**Not attempted.** GetBucketVersioning would tell it, but needs a permission that a target's key may lack.

**Test,** expected to fail: `test_an_erasure_reaches_a_hidden_key_while_versioning_is_suspended` in `tests/feed/test_minio_erasure.py`.
