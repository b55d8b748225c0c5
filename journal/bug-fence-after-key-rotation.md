# Bug: fence after key rotation

Found by the independent check of connectors, a model.

**Symptom.** After a key rotation, a delayed PUT revived a deleted object.

**Cause.** A request ID was scoped to its access key.

**Fix.** The IDs of replicated writes share one scope.

**Cost.** None.

**Test.** tests/feed/test_replication_errors.py
