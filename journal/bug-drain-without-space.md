# A drain that could not fit stopped all uploads

**Found by** the independent check of storage and of operations (testers are models).

**Symptom.** Draining one of four disks that were 80% full filled the others.

**Cause.** The command counted only domains, and a move could use the space of a repair.

**Fix.** The command compares live bytes with the space that each domain can use. That is an estimate, so the move of an
intact fragment also skips nearly full disks, and the waiting command then exits with the cause. The tests cover only
the refusal.

**Cost.** A drain waits when every eligible disk has under 5% and 8 GiB free.

**Test.** `drain_without_space`, `impossible_drain_fills_disks` in `tests/privileged/test_storage_cases.py`.
