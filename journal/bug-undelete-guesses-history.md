# `undelete` guessed where a version's history was unknown

**Found by** the independent check of the known issues, a model.

**Symptom.** After 17 deletions and recoveries of a key, an undelete to an early time restored nothing and exited with 0. For a key that
0.3.0 had deleted at that time, it replaced the current version with the deleted one.

**Cause.** A row kept 16 noncurrent periods, and the time between merged ones counted as noncurrent. A row of 0.3.0 has no periods, and
counted as current until its next existing version, although a later null version may have replaced its delete marker.

**Fix.** A row keeps 1,024 periods once its shard has applied a mutation of format 5. Where the stored rows cannot decide, the key
stays as it is, the report counts it in `uncertain_count`, and the command lists it and exits with 1.

`bug-undelete-ignores-removed-successor.md` extends this to successors that were deleted by their version ID.

**Cost.** Each undone deletion adds up to 13 bytes to its row. The format marker of a shard has the new value 5.

**Tests.** `known/undelete_forgets_old_periods` and `known/undelete_revives_deleted_version` in `tests/privileged/test_erasure_cases.py`,
and the two tests of uncertain versions in `crates/index/tests/shard/undelete.rs`.
