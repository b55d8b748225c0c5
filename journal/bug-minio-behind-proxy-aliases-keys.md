# Behind nginx, the key `/x` replaced and deleted `x` at MinIO

**Found by** an independent tester of the connectors, a model.

**Symptom.** A client wrote and deleted `/x` and `a//x`. MinIO's copies of `x` and `a/x` were overwritten or deleted.

**Cause.** MinIO drops empty segments. Such keys were refused only if the `Server` header named MinIO, and nginx replaces that header.

**Fix.** MinIO is also recognized by the `x-minio-error-code` of its 404. If the HEAD of such a key finds an object, a HEAD of an absent key gets that header.

**Cost.** One more HEAD for each existing key with an empty segment, at a store other than a groupstore.

**Test.** `test_a_key_with_an_empty_segment_changes_no_other_behind_a_proxy` in `tests/feed/test_minio_replication.py`.
