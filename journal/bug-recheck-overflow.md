# Many late writes ended in a resynchronization

**Found by** the independent check of connectors, a model, as a lead from reading the code.

**Symptom.** With more than 512 keys of a shard whose write had timed out, a late PUT of a deleted key stayed at a store without fences.
The shard was scanned instead, which replaced what other writers had stored there.

**Cause.** The writes were kept only in the checkpoint, which is bounded, and a scan cannot tell their effects from other writes.
Each further failure also postponed that scan.

**Fix.** A write that does not fit goes to a queue in the index, ordered by the time at which its signature has expired. It is then checked
like any other, for its own effect only. Holding the task back until there is room would have stopped the replication for up to 20 minutes.

**Cost.** One row for 20 minutes, and one HEAD, for each such write. Format 5 has two more feed commands.

**Test.** `late_writes_of_many_keys_are_undone_and_other_writes_are_kept`, in `crates/simulation/src/replication_tests.rs`.
