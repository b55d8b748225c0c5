# `reclaim` exited with 0 although a change feed kept deleted names

**Found by** a tester, a model, who compared the documents with the promises.

**Symptom.** While a webhook failed, `reclaim` printed "Not erased" for its bucket's feed, and exited with 0.

**Cause.** It must not drop undelivered events, and reported them only as a warning.

**Fix.** It finishes the pass and then exits with 1. A feed under load always names some deleted keys, so only the changes up to the
feeds' heads at the command's start count, and the consumers get 5 s to deliver those.

**Cost.** `reclaim` fails, 5 s later, while a target lacks an earlier deletion, a late write of a deleted key is being checked, or a watch keeps such a change.

**Test.** `test_reclaim_fails_if_a_feed_keeps_deleted_names` and `test_reclaim_ignores_the_deletions_after_its_start`, in `tests/feed/test_erasure_remains.py`.

**Review** of the tests that now expect exit code 1, by a model that did not change them: as strict as before. That error is the command's last check, so the fixture's test still
shows that every other step succeeded, and it requires exit code 0 once the feeds have resumed. `test_reclaim_names_the_feeds_that_keep_deleted_names` keeps its other assertions.
