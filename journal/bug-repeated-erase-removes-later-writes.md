# A repeated erase request removed later writes

**Found by** the independent checks of operations and of recovery, both models.

**Symptom.** After a secret rotation, a restore or a bucket's re-creation, a request with the same `Idempotency-Key` started a new erasure.

**Cause.** The erasure's ID was derived from the current cluster secret and the bucket's ID.

**Fix.** The ID is a digest of the caller's credential, the bucket's name, the request ID and the document.
The gateway first looks for the ID that 0.4.0 derived, so an upgrade repeats no erasure.

**Cost.** One more controller query for each erase request with an ID. The cluster secret no longer keys the ID: someone who has the
access key's secret, and guesses both the `Idempotency-Key` and the exact document, can confirm that guess from the ID.

**Remaining.** An erasure that 0.4.0 recorded is still not recognized after a rotation, a restore or a re-creation.

**Tests.** `operations/erase_repeat_removes_later_writes`, also with `--recreate-bucket`, and `recovery/erasure_repeats_after_restore`,
in `tests/privileged/test_erasure_cases.py`.
