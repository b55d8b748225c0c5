# A repeated erase request removed later writes

**Found by** the independent checks of operations and of recovery, both models.

**Symptom.** After a secret rotation, a restore or a bucket's re-creation, a request with the same `Idempotency-Key` started a new erasure.

**Cause.** The erasure's ID was derived from the current cluster secret and the bucket's ID.

**Fix.** The ID is an HMAC of the access key's name, the bucket's name, the request ID and the document. Its key is the cluster's
first archive key, which the secret file keeps through every rotation. The gateway first looks for the ID that 0.4.0 derived,
so an upgrade repeats no erasure. A first attempt keyed the ID by the access key's secret. The index holds that secret,
so its files could have confirmed a guessed prefix after the receipt.

**Cost.** One more controller query for each erase request with an ID. A rotation no longer changes the key of new IDs.

**Remaining.** An erasure that 0.4.0 recorded is still not recognized after a rotation, a restore or a re-creation.

**Tests.** `operations/erase_repeat_removes_later_writes`, also with `--recreate-bucket`, and `recovery/erasure_repeats_after_restore`,
in `tests/privileged/test_erasure_cases.py`.
