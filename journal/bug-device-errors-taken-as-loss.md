# `remove-unreadable` deleted intact objects

**Found by** the independent check of storage (testers are models).

**Symptom.** Three file systems failed their reads for a while, and the command removed 40 of 100 objects.

**Cause.** Verification reported every EIO as corruption, which is permanent.

**Fix.** A device error is a defect of its own kind: the fragment is rebuilt, but counts as lost only once an operator
has drained its disk. Bytes that mask an unreadable block prove no corruption either, and a disk that is absent from a
cached map is looked up in the current one.

**Cost.** Bad sectors beyond parity need `replace-disk` before the removal.

**Test.** `remove_unreadable_failing_disks` in `tests/privileged/test_storage_cases.py`.
