# Bug: unreplicable objects

Found by the independent check of sites, a model.

**Symptom.** `--prune` overwrote an object that cannot be replicated, and an SSE-C object was never replaced.

**Cause.** Only deletions checked the metadata, and a HEAD of an SSE-C object got 400.

**Fix.** A groupstore reports its origin to a `--replicate` key. Only a later write replaces either.

**Cost.** One more index query for each replication's HEAD.

**Test.** tests/feed/test_replication_only_copies.py
