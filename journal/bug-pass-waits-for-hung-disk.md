# `reclaim` and `scrub` never returned while a disk hung

**Found by** the independent check of storage (testers are models).

**Symptom.** Both still ran after 75 s.

**Cause.** They waited for every disk of a node that answers.

**Fix.** They do not wait for a failed disk, and exit with 1 while it still counts as redundancy. `reclaim` names one
that it could not erase.

**Cost.** None.

**Test.** `hung_disk_blocks_passes` in `tests/privileged/test_storage_cases.py`.
