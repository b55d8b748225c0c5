# User metadata made MinIO unpack a replicated object

**Found by** an independent tester of the connectors, a model.

**Symptom.** A key that could write only `incoming/` stored a tar file with `x-amz-meta-snowball-auto-extract: true`. Its members replaced other objects at MinIO.

**Cause.** Replication forwards all user metadata, and MinIO takes a PUT whose header of that name contains `true` for a batch upload.

**Fix.** Such an object becomes a dead letter at every store but a groupstore, because a proxy can hide MinIO's `Server` header. A multipart upload is not unpacked, and is still copied.

**Cost.** It is not copied to the other stores that would keep it, either.

**Test.** `test_metadata_cannot_make_minio_unpack_an_object` in `tests/feed/test_minio_replication.py`.
