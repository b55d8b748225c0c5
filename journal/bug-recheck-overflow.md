# Many late writes ended in a resynchronization

**Found by** the independent check of connectors, a model, as a lead from reading the code.

**Symptom.** With more than 512 keys of a shard whose write had timed out, a late PUT of a deleted key stayed at a store without fences.
The shard was scanned instead, which replaced what other writers had stored there.

**Cause.** The writes were kept only in the checkpoint, which is bounded, and a scan cannot tell their effects from other writes.
Each further failure also postponed that scan.

**Fix.** A write that does not fit goes to a queue in the index, ordered by the time at which its signature has expired. It is then checked
like any other, for its own effect only. Holding the task back until there is room would have stopped the replication for up to 20 minutes.

**Cost.** One row for 20 minutes, and one HEAD, for each such write. Format 5 has two more feed commands.

An independent tester of these fixes, a model, found that the erasure of a key with a late write led to the same scan, which replaced 20 of 20
later writes at MinIO. An erased key has no row, so it now gets only a sweep of the target.

**Test.** `late_writes_of_many_keys_are_undone_and_other_writes_are_kept` and `the_erasure_of_a_key_with_a_late_write_keeps_other_writes`, in `crates/simulation/src/replication_tests.rs`.
