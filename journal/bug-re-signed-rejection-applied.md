# A rejected request was applied when a proxy signed it again

**Found by** a developer, a model, while reviewing the fix of `bug-re-signed-request-applied-twice.md`.

**Symptom.** A PUT with `If-None-Match: *` and the headers of the C++ or Rust SDK got 412. Another client deleted the key. The same PUT with a new signature was then
applied, although its client may have heard the 412.

**Cause.** A request with a new signature was evaluated again if its record was a rejection.

**Fix.** Every recorded outcome makes such a request a duplicate, except the creation of an upload.

**Cost.** A forked process gets `409 OperationAborted` for a request that failed in another process, once its result would differ.

**Test.** `test_rejected_request_with_a_new_signature_is_not_applied` in `tests/s3/test_repeated_invocation_ids.py`.
