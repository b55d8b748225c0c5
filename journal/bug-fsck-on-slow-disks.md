# `fsck` listed intact objects on slow disks

**Found by** the independent check of cluster (testers are models).

**Symptom.** At 20 MB/s it listed 57 of 64 readable keys.

**Cause.** A batch outlasted its deadline, and an unanswered fragment counted as unreadable.

**Fix.** A disk answers for the part of a batch that it had time for. A chunk that depends on a late answer counts as
not verified, which is a failure of its own.

**Cost.** More requests on slow disks.

**Test.** `fsck_on_slow_disks` in `tests/privileged/test_storage_cases.py`.
