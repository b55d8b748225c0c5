# A change of tags revives a write that crossed a later deletion (open)

**Found by** an independent tester, a model, in a random fault history of two sites. 0.4.0 has it too.

**Symptom.** With two-way replication, the copy of a write reaches the other site after a later DELETE there has been replicated. The object reappears until its echo deletes it.
If a client changes its tags meanwhile, it returns at both sites for good, and both are caught up.

**Cause.** In `crates/feed/src/replication/plan.rs`, `plan_copy` sends the whole object back for the change of tags. `plan_echo` then ignores `received_deletion_unix_ms`, because the key has a row again.

**Not attempted,** for lack of time.

**Test,** expected to fail: `tests/cases/known/tags_revive_crossed_deletion.py`.
