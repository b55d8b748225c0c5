# Bug: seeded objects

Found by the independent check of connectors, a model.

**Symptom.** The first copy skipped the tags and metadata of seeded objects.

**Cause.** They counted as later writes.

**Fix.** The same bytes from before the replication count as a copy.

**Cost.** Their metadata is replaced.

**Test.** tests/feed/test_replication_order.py
