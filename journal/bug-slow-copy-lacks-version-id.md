# A slow copy returned no version ID

**Found by** the independent check of known issues, a model.

**Symptom.** A copy into a versioned bucket succeeded without `x-amz-version-id` and `x-amz-copy-source-version-id` if it took over 26.6 s,
or over 1.6 s for the C++ SDK or a retry.

**Cause.** Such a copy sends its head early, so that its client keeps waiting. The version ID is a sequence number that the commit assigns.

**Fix.** Half a second before its head is due, a running copy reserves a sequence number in its shard, or finds the record of an earlier attempt.
The head is sent only with those IDs. The commit uses the reserved number if the key has no newer version, so versions stay in commit order. Otherwise it takes a
new one, and the gateway aborts the response instead of completing it with a wrong ID. The SDK's retry then gets the recorded one.
A retry from the C++ SDK gets its 409 before the head if the key has changed again.

**Cost.** A new log entry and a new condition. A copy of over 1 s takes one more query and one more commit. A client without retries sees a broken response
for a slow copy that was applied after a concurrent write of its key.

**Tests.** `known/slow_copy_lacks_version_id --cpp-sdk`, `test_slow_copy_names_its_versions` in `tests/s3/test_long_operations.py`, and
`crates/index/tests/shard/reserved_versions.rs`.
