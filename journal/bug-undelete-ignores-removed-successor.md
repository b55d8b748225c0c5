# `undelete` revived a version of 0.3.0 whose delete marker had been removed

**Found by** a developer, a model, while fixing `bug-undelete-guesses-history.md`.

**Symptom.** Under 0.3.0 a key was written, deleted and written again, and the marker was then deleted by its ID. An undelete to a time at which the key was
absent selected the first version as certain. This was shown on the index's state machine, not on processes.

**Cause.** A row of 0.3.0 does not say when it became noncurrent, so it counted as current until its next existing version.

**Fix.** Such a version is certain only if the next sequence number of its shard and bucket is its own successor. Otherwise the key stays, and is reported as uncertain.

**Cost.** In a busy bucket that is nearly every version that became noncurrent under 0.3.0. `--restore-uncertain` restores them, as earlier releases did.

**Remaining.** A version that 0.3.0 made noncurrent and then current again, and that was still current at the upgrade, has the same rows as one that was always current.
No row says which release wrote it, so calling it uncertain would make every version uncertain. An undelete to a time in that period restores it.

**Tests.** `version_of_format_3_is_uncertain_after_its_successor_was_deleted_by_id` in `crates/index/tests/shard/undelete.rs`, and
`test_uncertain_version_is_restored_only_on_request` in `tests/s3/test_bucket_commands.py`. The last test of the former file is expected to fail, and shows what remains.
