# Bug: recheck becomes change

Found by the independent check of connectors, a model.

**Symptom.** After a restart or refused writes, rechecks deleted or overwrote what only the target had.

**Cause.** A recheck became a forced change with the present time.

**Fix.** A write to a store without fences is saved before it is sent. A recheck repairs only its effect.

**Cost.** One more checkpoint before each such write.

**Test.** tests/feed/test_replication_only_copies.py, tests/feed/test_replication_order.py
