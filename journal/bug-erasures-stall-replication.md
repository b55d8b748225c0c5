# Frequent erasures nearly stop a replication that is behind (open)

**Found by** an independent tester of the core, a model.

**Symptom.** After an outage, with about one erasure per second, 21 and 160 of a backlog of 2,500 objects arrived in 31 s. With plain deletions instead, 1,001 and 1,832 did. The machine was overloaded. Nothing is lost.

**Cause.** An erasure of a pending key saves the checkpoint under a new token. Its owner restarts, and fences each of up to 256 tasks before it copies again.

**Not attempted.** The owner would have to remove the erased keys from its own state, and keep its other attempts running.

**Test,** expected to fail: `test_an_erasure_does_not_restart_the_other_keys_of_a_backlog` in `tests/feed/test_replication_erasure.py`.
