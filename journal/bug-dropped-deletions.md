# Bug: dropped deletions

Found by the independent check of connectors, a model.

**Symptom.** Deletions were dropped while the target answered 400, and by a resync if they were dead letters.

**Cause.** Any 400 counted as absence, and a scan's result removed the key's dead letter.

**Fix.** A GET finds the error code of a 400. A scan neither removes nor replaces the cause of a dead letter.

**Cost.** One GET for each such HEAD.

**Test.** tests/feed/test_replication_errors.py
