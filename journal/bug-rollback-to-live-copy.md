# A rollback to a file-by-file copy was only partly repaired

**Found by** the independent check of storage (testers are models).

**Symptom.** `status` was healthy with 78 fragments missing.

**Cause.** A start verified only the last group, but the next file exists while the previous one is open.

**Fix.** A start verifies the last two groups. It trusts a shutdown marker only if the earlier one has its record list.

**Cost.** One more group is verified after a crash.

**Test.** `live_copy_rollback` in `tests/privileged/test_storage_cases.py`.
