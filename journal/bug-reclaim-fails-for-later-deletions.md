# `reclaim` can fail for keys that were deleted after it started

**Found by** an independent tester, a model, in [the fix of its exit code](bug-reclaim-succeeds-with-names-left.md), which introduced it.

**Symptom.** A bucket replicates to a healthy MinIO. Clients write and delete temporary objects while `reclaim` runs, and it exits with 1.

**Cause.** The check limits pending changes to the feeds' heads at the command's start, but not the keys that are checked again after a late write.

**Fix.** A recheck has no sequence. So with each head, the command lists the deleted keys that the feed's replications still name, and a recheck counts only for one of those.
It does so before it prints that the pass has started.

**Limit.** Beyond 4,096 such keys in a feed, every recheck counts. So does every dead letter.

**Cost.** One more read of each replicated bucket's feed, checkpoints and queues.

**Test.** `test_reclaim_counts_a_recheck_only_for_an_earlier_deletion` in `tests/feed/test_erasure_remains.py`. It replaces the tester's script, which assumed that the pass starts within 0.9 s, and also requires the failure for an earlier deletion.
