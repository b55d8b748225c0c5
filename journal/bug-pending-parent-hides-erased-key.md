# A parent whose deletion is pending hides an erased key at MinIO (open)

**Found by** an independent tester, a model, in [the fix for unlisted keys](bug-erasure-misses-unlisted-keys.md). 0.4.0 keeps the keys too.

**Symptom.** During an outage with a backlog, `photo/1/` is erased, and the erasure waits for MinIO because of `photo/1/thumbnail`. A client then deletes `photo/1`, which ends the wait.
After the outage the replication is caught up, and MinIO served 10 of 10 erased thumbnails.

**Cause.** `has_unlisted_key` in `crates/feed/src/erasure.rs` checks only whether the parent exists here. The sweep lists MinIO before the parent's deletion arrives there, and is not repeated.

**Not attempted,** for lack of time.

**Test,** expected to fail: `tests/cases/known/pending_parent_hides_erased_key.py`.
