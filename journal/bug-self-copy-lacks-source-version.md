# A metadata copy onto itself named no source version

**Found by** a tester of clients, a model.

**Symptom.** In a versioned bucket, CopyObject onto the same key with `MetadataDirective=REPLACE` had no
`x-amz-copy-source-version-id`. The same copy with a source condition had it.

**Cause.** The gateway takes the source version from the row that it reads. This copy reads none, because the shard
replaces the attributes atomically.

**Fix.** The shard records the key's current version as the source when it applies such a command of format 5.
Duplicates get it from the record.

**Cost.** A version ID in the row of such a copy.

**Tests.** `test_metadata_copy_and_its_retry_name_their_source_version` in `tests/s3/test_self_copies.py`.
