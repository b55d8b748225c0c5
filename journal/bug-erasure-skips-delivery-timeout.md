# An erasure does not wait for dead letters (open)

**Found by** an independent tester of the connectors, a model.

**Symptom.** A receiver answered 500 for the first 5 s of an erasure, and got none of its 4 deletions, although `--delivery-timeout` is a minute. It got the erasure's notice, and the receipt named it.

**Cause.** `list_late_targets` in `crates/feed/src/erasure.rs` looks at the cursor and the pending changes. A dead letter is neither.

**Not attempted.** That function would have to search the dead letters for the erased keys at each poll, and a shard can have 100,000.

**Test,** expected to fail: `test_a_dead_letter_of_an_erased_key_gets_the_delivery_timeout` in `tests/feed/test_erasure.py`.
