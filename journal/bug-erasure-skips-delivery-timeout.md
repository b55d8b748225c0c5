# An erasure does not wait for dead letters

**Found by** an independent tester of the connectors, a model.

**Symptom.** A receiver answered 500 for the first 5 s of an erasure, and got none of its 4 deletions, although `--delivery-timeout` is a minute. It got the erasure's notice, and the receipt named it.

**Cause.** `list_late_targets` in `crates/feed/src/erasure.rs` looks at the cursor and the pending changes. A dead letter is neither.

**Fix.** Once no cursor is behind, `wait_for_targets` also waits while a target has a dead letter of an erased key. A shard can have 100,000 dead letters,
so the pause after a search is at least 8 times its duration. The erasure requests no retry, because that would resend the dead letters of all other keys too.

**Cost.** An erasure of a key whose event or deletion is refused for good stays `removing` for the whole `--delivery-timeout`, as with a target that is down.

**Tests.** `test_a_dead_letter_of_an_erased_key_gets_the_delivery_timeout` and `test_the_dead_letter_of_another_key_delays_no_erasure` in `tests/feed/test_erasure.py`.
