# Forked PyArrow workers' deletes and copies were acknowledged and not applied

**Found by** the independent check of known issues, a model.

**Symptom.** One forked worker deleted a key, boto3 wrote it, and a second worker deleted it. The second got a success
and the object stayed, in 57 of 60 operations.

**Cause.** The C++ SDK's random generator survives `fork`, so both workers sent the same invocation ID, and within one
second the same signature. The index took the second request for a replay of the first.

**Fix.** The two cannot be told apart, so a duplicate from that SDK gets its recorded response only while the effect
still holds. Otherwise it gets `409 OperationAborted`, and nothing changes.
`bug-forked-duplicates-get-stale-outcomes.md` and `bug-forked-conditional-writes-both-win.md` extend the rule.

**Cost.** A real retry from that SDK gets the 409 too, if the key has changed since. An `Idempotency-Key` avoids it.

**Tests.** `test_forked_pyarrow_delete_is_applied_or_fails`, `tests/s3/test_repeated_invocation_ids.py`.
