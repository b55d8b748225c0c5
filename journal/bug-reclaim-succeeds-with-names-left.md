# `reclaim` exits with 0 although a change feed keeps deleted names (open)

**Found by** a tester, a model, who compared the documents with the promises.

**How it shows.** While a webhook fails, `reclaim` prints "Not erased" for its bucket's feed, and exits with 0.

**Cause.** It must not drop undelivered events. It reports them like open uploads and lost disks, for which 0.4.0 also exited with 0.

**Not attempted.** Exiting with 1 is simple, but then every `reclaim` beside a watcher or a dead letter fails, and several tests require its success there.

**Test,** expected to fail: `test_reclaim_fails_if_a_feed_keeps_deleted_names` in `tests/feed/test_erasure_remains.py`.
