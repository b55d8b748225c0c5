# A storage node could not start on a full disk

**Found by** the independent check of storage (testers are models).

**Symptom.** Three nodes exited with ENOSPC, and half of the GETs failed.

**Cause.** The creation of the first group file had to succeed.

**Fix.** The writer treats that creation like every later one.

**Cost.** None.

**Test.** `full_disk_restart` in `tests/privileged/test_storage_cases.py`.
