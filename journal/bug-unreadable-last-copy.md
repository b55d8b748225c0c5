# Bug: unreadable last copy

Found by the independent check of sites, a model.

**Symptom.** After `remove-unreadable`, a resync destroyed the second site's last copy.

**Cause.** The removal looked like a lost deletion.

**Fix.** The shard records a hash of the key and the lost timestamp.

**Cost.** One row for each such key, until its bucket is deleted.

**Test.** tests/feed/test_replication_only_copies.py
