# A recheck deleted another writer's object with the bytes of a late PUT

**Found by** the independent check of connectors, a model. This is what `bug-recheck-becomes-change.md` left open.

**Symptom.** A replicated PUT timed out, and its key was deleted. For 20 minutes, an object with the same bytes that another writer
stored under that key at MinIO was deleted too.

**Cause.** A late PUT was recognized by its ETag alone.

**Fix.** A copy is sent with `X-Minio-Meta-Groupstore`, a hash of the site and the key. MinIO stores and returns it, but neither boto3 nor `mc`
shows it as metadata, and `mc cp` between two aliases does not copy it. An object without it is not the late write. Elsewhere the headers,
the metadata and the tags must now be equal too.

**Still open** at other stores, and for objects whose metadata leaves no 39 bytes of MinIO's limit: an object that equals the late write in all
of those. S3 then returns the same answers for both, so either a late write stays or that object goes. A marker in user metadata or tags would
make every copy differ from its original. `X-Minio-Source-Mtime` was rejected because it also orders the versions of a key.

**Cost.** One header on each copy, a `GetObjectTagging` for each recheck of an existing object, and a new variant in checkpoints.

**Test.** `test_a_recheck_keeps_another_writers_equal_object` in `tests/feed/test_minio_late_writes.py`, and
`test_a_recheck_keeps_the_bytes_of_a_late_write_with_other_attributes` in `tests/feed/test_replication_only_copies.py`, which also has the expected failure.
