# A late write of an erased key stayed at MinIO

**Found by** an independent tester of the connectors, a model, and by reading. No release had it.

**Symptom.** A PUT was delayed beyond its timeout, its key was erased, and the PUT arrived. MinIO served the erased bytes for good.
Likewise, a late DELETE removed the copy of the key's next write for good.

**Cause.** To remove the name, the erasure dropped the key's recheck. The sweep that replaced it deleted only what was older than the deletion.

**Fix.** The erasure records a keyed hash of the key with each late write. The sweep computes the same hash of what it finds. A key with
such a record that is written again is rechecked for 20 minutes.

**Cost.** A row for each such write, and one more index query for each write to a store other than a groupstore. The late PUT stays until the
sweep, 20 minutes after the erasure, or until a `--resync`.

**Test.** `test_a_sweep_undoes_only_the_late_put_of_an_erased_key` and `test_a_late_deletion_of_an_erased_key_is_undone_after_its_next_write`,
in `tests/feed/test_minio_late_writes.py`.
