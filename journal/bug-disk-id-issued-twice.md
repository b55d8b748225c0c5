# Two restores issued the same disk ID

**Found by** the independent check of the known issues, a model.

**Symptom.** A backup was restored twice from one copy of the secret. A new disk got `disk_id=16777217` after each restore. No read was wrong.

**Cause.** The secret's restore count selects a range of IDs, and each restore started at its beginning. Only a directory that the
first restore had used shows the reuse, and none of them was up yet.

**Fix.** The second restore has no way to learn of the first, so a restore starts its disk IDs at one of 2^23 offsets in its range.
The random IDs of the new index nodes select it. Two restores that add `n` disks each still collide with a probability of about `2n / 2^23`.

**Remaining.** Bucket IDs and incarnations still start at the beginning of the range, where a returning directory reveals their reuse.

**Cost.** About 8 million disks can join between two restores, instead of 16 million.

**Test.** `known/disk_id_issued_twice` in `tests/privileged/test_recovery_cases.py`.
