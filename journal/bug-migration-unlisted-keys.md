# Bug: migration unlisted keys

Found by the independent check of connectors, a model.

**Symptom.** The migration omitted keys below another object, and its verification passed.

**Cause.** MinIO does not list them. Listing with the prefix `KEY/` was tried, and omits them too.

**Fix.** The procedure finds them on MinIO's drives, copies them and verifies each.

**Cost.** It needs a shell on MinIO's servers.

**Test.** tests/feed/test_minio_migration.py
