# A node wrote into the mount point of an unmounted disk

**Found by** the independent check of storage (testers are models).

**Symptom.** After `umount --lazy`, 234 fragments were missing while `status` was healthy.

**Cause.** Files were opened by path.

**Fix.** Every name is resolved against the directory's descriptor, so the node keeps its disk.

**Cost.** None.

**Test.** `unmounted_while_running` in `tests/privileged/test_storage_cases.py`.
