# `reclaim` can fail for keys that were deleted after it started (open)

**Found by** an independent tester, a model, in [the fix of its exit code](bug-reclaim-succeeds-with-names-left.md), which introduced it.

**Symptom.** A bucket replicates to a healthy MinIO. Clients write and delete temporary objects while `reclaim` runs, and it exits with 1.

**Cause.** The check limits pending changes to the feeds' heads at the command's start, but not the keys that are checked again after a late write.

**Not attempted.** The earlier bug was a false success, and this one is a false failure, so the fix stays.

**Test,** expected to fail: `tests/cases/connectors/reclaim_fails_for_later_deletions.py`.
