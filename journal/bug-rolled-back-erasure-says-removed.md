# An erasure that a restore had undone still said `removed`

**Found by** the independent check of recovery, a model.

**Symptom.** 45 s after two shards were restored, the state was `removed`, and 22 of 40 erased objects were readable.

**Cause.** Only the end of a pass looked for shards that had lost the erasure, and by default the pass starts after 2.8 days.

**Fix.** Every recovery starts a reclamation hold. The worker looks for such erasures when it starts, repeatedly during a hold, and
once after it, and ends them as `rolled_back`.

**Cost.** During a hold, each search sends one query to every shard for each 128 removed erasures. The pause between two searches is
250 ms, or eight times their duration. The state lags a restored shard by that much, and while no storage node is up.

**Test.** `recovery/rolled_back_erasure_says_removed` in `tests/privileged/test_erasure_cases.py`.
