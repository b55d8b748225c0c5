# Bug: compare aborts

Found by the independent check of connectors, a model.

**Symptom.** Many metadata entries, or a deletion, aborted `compare`.

**Cause.** The client accepted 100 headers, and `NoSuchKey` was not retried.

**Fix.** It accepts 1,200 headers, and compares the key again.

**Cost.** None.

**Test.** tests/feed/test_replication_errors.py, tests/feed/test_minio_replication.py
