# Uploads that waited for the link delayed all other changes

**Found by** an independent tester of the connectors, a model.

**Symptom.** With 300 large objects pending on a slow link, a small object arrived after 13.5 s instead of 0.2 s.

**Cause.** An attempt kept one of the gateway's 256 permits for requests while it waited for its transfer window.

**Fix.** It returns the permit for that time.

**Cost.** None was measured. A shard still has 256 keys in progress at most, so further changes of that shard wait for one of those.

**Test.** `tests/feed/test_replication_backlog.py`.
