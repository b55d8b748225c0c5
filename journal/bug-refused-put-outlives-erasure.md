# A PUT that was refused without a quorum outlives an erasure's receipt (open)

**Found by** an independent tester, a model, in the fix for the chunks of resent and failed PUTs. Earlier builds have it too.

**Symptom.** An erased PUT of 9 MiB is resent in the state `removed`, and gets `SlowDown` because its shard has no quorum for 7 s. The pass starts 10 s later. At `erased`, three group files have its name and a chunk.

**Cause.** `OpenBlob::drop` sends `DiscardBlob` once. That times out, so the blob stays open for 6 hours, and the pass keeps its chunks.

**Not attempted,** for lack of time.

**Test,** expected to fail: `tests/cases/known/refused_put_outlives_erasure.py`.
