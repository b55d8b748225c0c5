# Replication to a MinIO bucket with SSE-KMS did not catch up

**Found by** an independent tester of the connectors, a model.

**Symptom.** A multipart object was uploaded again and again, and `compare` reported `content` for every object.

**Cause.** The ETag of an object that KMS encrypts is no MD5. The check after an upload knew that, but MinIO does not name the encryption
in its answer to a completion. Every other comparison used the ETag as it was, so a late write was not recognized either.

**Fix.** The parts' answers tell the encryption. Where the bytes of such a copy matter, they are read and hashed into the ETag that
they have here, part by part and conditional on the target's ETag. Equal sizes alone would have hidden a difference.

**Cost.** `compare`, a resynchronization and a change of tags download each such copy.

**Test.** `test_objects_that_kms_encrypts_are_copied_once_and_compared` in `tests/feed/test_minio_replication.py`.
