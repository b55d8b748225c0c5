# An erasure during an outage missed the keys that MinIO does not list

**Found by** an independent tester of the connectors, a model.

**Symptom.** `photo/1/thumbnail` was erased while MinIO was unreachable, and `photo/1` stayed. MinIO served the thumbnail for good, also after `--prune`.

**Cause.** The erasure leaves such deletions to a listing of the target, and MinIO lists no key below an object. No prefix, delimiter or start
key shows them, unless it names the key or one of its directories below that object.

**Fix.** Without the name the key cannot be deleted, and with it there can be no receipt. So the erasure waits for a target other than a groupstore
if such a key's parent exists here. A target that has not answered since the upgrade counts as such a store. If the parent is erased too, the sweep lists the target again after its deletions.

**Still open.** A parent that only MinIO has, also as an older version, hides the key from that sweep, and so does one that is written
after the erasure. A late PUT of such a key stays too. Waiting for every key with a `/`, or for all rechecks, would hold receipts back in every outage.
`tests/feed/test_minio_erasure.py` has the expected failure. It also tests two regressions that another tester found: the wait did not end while the
target lagged, and the receipt omitted a receiver that had missed events before the wait.

**Cost.** Such an erasure stays `removing` while the target is unreachable, and `status` names the cause. After two fifths of its deadline it
goes on, and the key stays at the target, which the receipt names. A sweep that deletes erased keys at such a store runs twice.

**Test.** `test_an_erasure_waits_for_a_key_that_a_remaining_object_hides` and `test_an_erasure_reaches_unlisted_keys_and_stores_no_name_again`,
in `tests/feed/test_minio_late_writes.py`.
