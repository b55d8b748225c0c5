# `reclaim` exited with 0 although a change feed kept deleted names

**Found by** a tester, a model, who compared the documents with the promises.

**Symptom.** While a webhook failed, `reclaim` printed "Not erased" for its bucket's feed, and exited with 0.

**Cause.** It must not drop undelivered events, and reported them only as a warning.

**Fix.** It finishes the pass and then exits with 1. A feed under load always names some deleted keys, so only the changes up to the
feeds' heads at the command's start count, and the consumers get 5 s to deliver those.

**Cost.** `reclaim` fails, 5 s later, while a target lacks an earlier deletion, a late write of a deleted key is being checked, or a watch keeps such a change.

**Test.** `test_reclaim_fails_if_a_feed_keeps_deleted_names` and `test_reclaim_ignores_the_deletions_after_its_start`, in `tests/feed/test_erasure_remains.py`.
