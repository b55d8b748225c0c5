# `remove-unreadable` ignored recorded corruption

**Found by** the independent check of storage (testers are models).

**Symptom.** It printed that every object is readable while a GET got 500.

**Cause.** It returned after a check of heads.

**Fix.** It also reads the shards' records of unreadable chunks.

**Cost.** None.

**Test.** `remove_unreadable_says_readable` in `tests/privileged/test_storage_cases.py`.
