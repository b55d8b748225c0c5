# `fsck` listed a lost object after it was uploaded again

**Found by** the independent check of cluster (testers are models).

**Symptom.** It listed four keys that read back.

**Cause.** The chunks of the replaced blob stay in the index for the download grace.

**Fix.** A chunk counts as unreadable only if a version, a part or a running upload contains it. While more disks than
the parity are lost, `status` stays unavailable until the grace ends and they are evacuated.

**Cost.** One more query for each unreadable chunk.

**Test.** `fsck_lists_uploaded_again_key` in `tests/privileged/test_storage_cases.py`.
