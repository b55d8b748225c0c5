# `fsck` listed a lost object after it was uploaded again

**Found by** the independent check of cluster (testers are models).

**Symptom.** It listed four keys that read back.

**Cause.** The chunks of the replaced blob stay in the index for the download grace.

**Fix.** A chunk counts as unreadable only if a version, a part or a running upload contains it. `status` at first stayed
unavailable until the grace ended, because more failure domains than the parity had lost disks. It now draws that conclusion
only until every shard has counted the chunks of those disks, and then reports what they found.

**Cost.** One more query for each unreadable chunk.

**Test.** `fsck_lists_uploaded_again_key` in `tests/privileged/test_storage_cases.py`.
