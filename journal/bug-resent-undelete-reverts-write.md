# A resent undelete replaced a newer PUT

**Found by** the independent check of the API, a model.

**Symptom.** An undelete restored `old`, a PUT wrote `new`, and the same undelete with the same `Idempotency-Key` made `old` current again.

**Cause.** The handler never read the request ID, and each restoration had a random one.

**Fix.** Each restoration's ID derives from the request's, so an interrupted undelete restores no key twice. That alone would still
revert a key that the first attempt had no need to restore. So a finished undelete also records its counts in the request table.
A repeat returns them, and a concurrent attempt looks for the record after each page of its scan.

**Cost.** With a request ID: one commit, one query, and one more query for each page that has a key to restore. `Receipt` has a new variant.

**Test.** `test_resent_undelete_gets_its_first_answer_and_reverts_no_write` in `tests/feed/test_erasure_queue.py`.
