# Bug: marker of absent key

Found by the independent check of connectors, a model.

**Symptom.** Deleting an absent key of a versioned bucket deleted the target's only copy.

**Cause.** Every marker counted as a change of the current object.

**Fix.** A marker counts only if it hides an object.

**Cost.** None.

**Test.** tests/feed/test_replication_order.py
