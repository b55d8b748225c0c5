# An unchanged bucket was unavailable during a controller outage

**Found by** a tester of access control, a model, in the fix of `bug-unbounded-catalog-cache.md`.

**Symptom.** A client repeated CreateBucket for existing buckets, as rclone does before each copy. The controller then lost its quorum,
and another gateway answered `SlowDown` for those buckets until it returned. 0.4.0 served them.

**Cause.** Every command that named a row was recorded as a change of it. The witnesses reported that, and the gateway could not fetch
the row again.

**Fix.** A command is recorded only if the row differs afterwards.

**Cost.** Two more reads of the row for each such command. A bucket that really changes just before an outage can still be unavailable
during it, because the gateway knows that its copy is outdated.

**Test.** `command_that_leaves_its_row_unchanged_records_nothing` in `controller/src/catalog/changes.rs`.
