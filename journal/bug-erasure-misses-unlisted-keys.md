# An erasure during an outage missed the keys that MinIO does not list

**Found by** an independent tester of the connectors, a model.

**Symptom.** `photo/1/thumbnail` was erased while MinIO was unreachable, and `photo/1` stayed. MinIO served the thumbnail for good, also after `--prune`.

**Cause.** The erasure leaves such deletions to a listing of the target, and MinIO lists no key below an object. No prefix, delimiter or start
key shows them, unless it names the key or one of its directories below that object.

**Fix.** Without the name the key cannot be deleted, and with it there can be no receipt. So the erasure waits for a target other than a groupstore
if such a key's parent exists here. A target that has not answered since the upgrade counts as such a store. If the parent is erased too, the sweep lists the target again after its deletions.

It also waits while such a key's late PUT is being checked, and if the parent may have versions at the target, whose delete marker hides the key too.
A record of each deleted key would grow without a limit, so the replication records only the length and the number of slashes of the keys that it
sends to a versioned store. The erasure waits if a parent has the same.
Each shard has its own records: another tester showed that with all of them in the first shard, its outage stopped the other shards' replication. The case `connectors/first_shard_blocks_versioned_target` shows that.

**Still open.** A parent that another writer has stored at MinIO hides the key from the sweep. So does one that is written after the erasure, or that was deleted
at a versioned MinIO before the upgrade. Waiting for every key with a `/` would hold receipts back in every outage.
`tests/feed/test_minio_erasure.py` has the expected failure. It also tests two regressions that another tester found: the wait did not end while the
target lagged, and the receipt omitted a receiver that had missed events before the wait.

**Cost.** Such an erasure stays `removing` while the target is unreachable, or for about 21 minutes after the shard's last late write, and `status` names the cause. After two fifths of its deadline it
goes on, and the key stays at the target, which the receipt names. A sweep that deletes erased keys at such a store runs twice.

**Test.** `test_an_erasure_waits_for_a_key_that_a_remaining_object_hides` and `test_an_erasure_reaches_unlisted_keys_and_stores_no_name_again`,
in `tests/feed/test_minio_late_writes.py`. `test_an_erasure_reaches_a_key_that_a_delete_marker_hides` and
`test_an_erasure_waits_for_the_late_write_of_a_hidden_key`, in `tests/feed/test_minio_erasure.py`.
The simulation's `an_erasure_waits_for_a_target_that_has_not_answered_since_the_upgrade` fails if `may_be_other_store` ignores `needs_loss_audit`.

**Review** of the two tests that replaced the expected failure, by a model that did not write them. The one of the late write had lost its versioned target, and now runs with and without.
It no longer requires the state `erased`, which follows about 21 minutes later.
