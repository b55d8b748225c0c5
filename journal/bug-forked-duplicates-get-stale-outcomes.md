# Forked C++ SDK workers got one another's completions and errors

**Found by** a tester of clients, a model, in the fix of `bug-forked-sdk-write-not-applied.md`.

**How it showed.** A second worker's upload was acknowledged and not applied, 10 times in 10. A worker's copy got `NoSuchKey` for a source
that existed.

**Cause.** The workers share invocation IDs, and so upload IDs. A recorded completion, and any recorded error, counted as still true.

**Fix.** For such a client, a recorded completion is repeated only while the key holds its object, and an error only while the request would get
it again. Otherwise the answer is 409.

**Cost.** That SDK's real retry also gets 409 if the key has changed since.

**Tests.** `tests/cases/clients/forked_upload_not_applied.py` and `forked_copy_gets_stale_error.py`.
