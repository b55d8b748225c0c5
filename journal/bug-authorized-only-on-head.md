# A revoked key finished requests that it had opened earlier

**Found by** the independent check of access control, a model.

**Symptom.** A client sent the heads of DeleteObjects, EraseObjects and PutBucketPolicy, and kept their bodies open. 70 s after its keys were
revoked it sent the documents, which deleted, erased and published objects that were written after the revocation.

**Cause.** A request was authorized once, before its body, and the client decides when a body ends. Uploads, forms and copies with a
chunked empty body had the same mistake.

**Fix.** `confirm_authorization` runs after a document, and between the last byte of an upload and its commit. It looks up the key and the
bucket again, and repeats the authorization if either has changed.

**Cost.** Two more cache lookups for each request, and four for an upload. A PUT keeps its headers until it ends. Neither was measured. An upload
that outlasts its key's expiry now gets 403 at its end.

**Tests.** `test_request_is_authorized_again_after_its_body` and `test_form_is_authorized_again_after_its_file` in `tests/s3/test_revocation.py`.
