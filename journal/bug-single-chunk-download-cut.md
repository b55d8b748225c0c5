# The download of an object of one chunk ended early on a gateway that was short of memory

**Found by** an independent tester of storage, a model, in the fix of downloads that ended after an overwrite.

**Symptom.** A slow download got 200 and ended early if its object was overwritten just as it began, was a version that was removed, or had
at most 256 KiB while the gateway's pool was full. No wrong byte was sent.

**Cause.** The response started before anything kept the chunk. The command that gave it the download grace ran in the background, skipped
short and unsealed chunks, and had no effect on a version, whose only chunk is released at once.

**Fix.** One rule: a response starts only once the gateway holds all its bytes, or they have the grace. A download of one chunk that needs
several reads waits for `ProtectChunk`, which marks the chunk's blob whatever its length or version. If that fails, because the chunk was just released
or its shard is full, the gateway reads the whole range at once, or answers `SlowDown` if it has no memory for that.
Always reading it at once was rejected: paused clients would then block other downloads.

**Cost.** A new log entry and a new state of a blob's row. Such a download waits for one index commit before its first byte. Each PUT of one chunk takes
one more lookup in apply, now also below 256 KiB, so that a late duplicate cannot refer to a moved chunk. Neither was measured.

**Tests.** The suspended bucket and the short downloads in `tests/gateway/test_running_downloads.py`, `storage/download_cut_despite_registration --hot`, and
`protected_short_chunk_outlasts_its_object_and_gets_no_second_reference` in `crates/index/tests/shard/cleanup.rs`.
