# A receipt says `erased` while storage nodes hold an aborted upload

**Found by** an independent tester, a model.

**Symptom.** A PUT of 9 MiB to an erased key is resent while the erasure is `removed`. It is a duplicate and stores no object, but its name and bytes are on the storage nodes when the receipt says `erased`. The tester saw the same for a PUT that began before the erasure and failed.

**Cause.** `abort_blob` in `crates/index/src/apply/blobs.rs` gives an aborted blob the 10 minutes of grace that are meant for running downloads. Only an erasure's removal ends that early.

**Fix.** None was built. Nobody reads an aborted blob, but removing it without the grace is not enough:

- Its closed row rejects the upload's chunks that are still on their way. Without the row, such a chunk opens the blob again, for 6 hours.
- Replicas of different releases would apply `AbortBlob` differently, so it takes a new command.
- The pass could still start before the cleanup worker has run the task, or while the blob is open. It would have to finish the tasks under the prefixes again, as the removal does.

**Test.** `tests/cases/known/resent_put_outlives_erasure.py`, an expected failure.
