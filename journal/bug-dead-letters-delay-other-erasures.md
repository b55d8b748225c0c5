# Erasures that wait for dead letters delay another erasure (open)

**Found by** an independent tester, a model, in the fix that gives dead letters an erasure's delivery timeout, which introduced it.

**Symptom.** Eight erasures in a bucket wait for events that a webhook refuses. A ninth, whose events were all delivered, stays `removing` until their `--delivery-timeout` ends: 38 s instead of 1.7 s.

**Cause.** A waiting erasure keeps one of the bucket's eight slots in `run_removal` in `crates/feed/src/worker.rs`.

**Not attempted,** for lack of time. The earlier bug dropped events and this one only delays, so the fix stays.

**Test,** expected to fail: `tests/cases/known/dead_letters_delay_other_erasures.py`.
