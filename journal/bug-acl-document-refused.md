# A permitted ACL was refused if it was sent as a document

**Found by** the independent check of access control, a model.

**Symptom.** A policy permitted only the ACL `private`, by a condition on `s3:x-amz-acl`. PutObjectAcl with that ACL as a document got 403.

**Cause.** The head was authorized as if the request had no ACL, before the handler could supply it.

**Fix.** If the head of PutObjectAcl or PutBucketAcl has no ACL, a condition on it is undecided: it holds in an `Allow` and in no `Deny`. The handler
then authorizes the request with the ACL of its document, as it already did.

**Cost.** A request that only this condition refuses is refused after its document, and not before.

**Tests.** The case `access/acl_document_condition`.
