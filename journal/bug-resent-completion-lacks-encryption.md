# A resent completion lacked its encryption header

**Found by** the independent check of whole clusters, a model.

**Symptom.** The first response to a completion had `x-amz-server-side-encryption`, and the response to its duplicate
did not.

**Cause.** The header came from the upload's row, which the completion removes. A first fix read the object instead,
which fails once that is overwritten or deleted.

**Fix.** The completion of an SSE-C upload has a fingerprint of its own, so the record shows which encryption the upload
had. The gateway uses that if the object is gone.

**Cost.** None in speed. If 0.4.0 recorded an SSE-C completion and its object is gone, a duplicate describes it as if it
had no customer key.

**Tests.** `tests/cases/cluster/retried_completion_lacks_encryption.py`, and
`test_resent_completion_describes_the_encryption_of_a_deleted_object`.
