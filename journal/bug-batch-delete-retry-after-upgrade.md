# Batch delete retry after upgrade

**Found by** the independent check of operations, a model.

**Symptom.** After an upgrade from 0.2.0, a resent DeleteObjects deletes a newer object.

**Fix** (fixed). A mutation of the null version finds 0.2.0's record. Cost: one more query.

**Test.** `tests/cases/operations/batch_delete_retry_after_upgrade.py`.
