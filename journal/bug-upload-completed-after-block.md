# An upload that was created before a block was completed after it

**Found by** the independent check of the S3 API, a model.

**Symptom.** An upload was created with `public-read`. After `BlockPublicAcls`, a later private object was copied into it, and its completion
published the bytes. An upload with SSE-C was likewise completed after `BlockedEncryptionTypes`.

**Cause.** The blocks were checked against a request's headers, and a completion does not repeat those of its upload.

**Fix.** A completion checks the upload's stored ACL and encryption against the bucket's blocks, and gets 403. It already read that row.

**Cost.** Such an upload can only be aborted, or completed once the block is lifted.

**Tests.** The case `api/upload_completed_after_block`.
