# Bug: scan becomes change

Found by the independent check of connectors, a model.

**Symptom.** A resync undid the other site's tags, and replicating back revived deleted objects.

**Cause.** A scan dated tags with its own time, and sent rows back to their origin.

**Fix.** Tags have their own timestamp. A row returns to its origin only if that reports a loss, or with `--prune`.

**Cost.** Format 5: timestamps in rows and feed entries. Two-way sites send one more HEAD for each received write.

**Test.** tests/feed/test_replication_order.py
