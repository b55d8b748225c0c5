# `--prune` did not retry the deletion of a key that was once erased

**Found by** an independent tester of the connectors, a model.

**Symptom.** A key was erased during an outage, and later written at the target. Its DELETE failed during a prune, and the object stayed while the replication was caught up.

**Cause.** Such a key has no task, so a repeated sweep retries it. That sweep does not prune, and spared the object because it was later than the erasure. No release had it.

**Fix.** The failure raises the key's record to the time of the prune. The repeated sweep then deletes that object, and still spares later ones.

**Cost.** One index command for each such failure.

**Test.** `test_a_prune_retries_the_deletion_of_a_key_that_was_once_erased` in `tests/feed/test_replication_erasure.py`.
