# `scrub` succeeded with every chunk degraded

**Found by** the independent check of operations (testers are models).

**Symptom.** It exited with 0 beside a lost disk that could not be rebuilt.

**Cause.** Lost disks were exempt from its final check.

**Fix.** It exits with 1 and names the disk. `test_pass_without_a_spare_domain_repairs_or_reports_a_damaged_head`
asserted the 0, and now asserts that message.

**Cost.** None.

**Test.** `scrub_succeeds_with_lost_disk` in `tests/privileged/test_storage_cases.py`.
