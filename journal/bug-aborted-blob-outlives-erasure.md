# A receipt says `erased` while storage nodes hold an aborted upload

**Found by** an independent tester, a model.

**Symptom.** A PUT of 9 MiB to an erased key is resent while the erasure is `removed`. It is a duplicate and stores no object, but its name and bytes are on the storage nodes when the receipt says `erased`. The tester saw the same for a PUT that began before the erasure and failed.

**Cause.** According to the tester, `abort_blob` in `crates/index/src/apply/blobs.rs` gives an aborted blob the 10 minutes of grace that are meant for running downloads.

**Fix.** None was tried.

**Test.** `tests/cases/known/resent_put_outlives_erasure.py`, an expected failure.
