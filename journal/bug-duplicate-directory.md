# A directory and its copy were accepted as two disks

**Found by** the independent check of operations, a model.

**Symptom.** A storage node started with a directory and a copy of it, both as `--data-dir`. The cluster was healthy, and a receipt
said `erased` while the first directory kept the object.

**Cause.** The start compared the directories' node IDs but not their directory IDs. Both got one disk ID, and only the last worker was kept.

**Fix.** A storage node refuses to start with two directories that have one ID, and names both.

**Cost.** A node that runs so today does not start until one of the two is emptied or omitted.

**Test.** `operations/duplicate_directory_is_accepted` in `tests/privileged/test_erasure_cases.py`.
