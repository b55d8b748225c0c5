# An empty version ID or condition deleted the current object

**Found by** the independent check of the S3 API, a model.

**Symptom.** DeleteObjects with an empty `VersionId` deleted the object, permanently in an unversioned bucket. So did a
DELETE with an empty `x-amz-if-match-size` or `x-amz-if-match-last-modified-time`.

**Cause.** The parser of the document filtered an empty ID out, and every empty header read as absent.

**Fix.** An empty `VersionId` is an error for its key. An empty header that restricts a request gets 400: those
conditions, the copy source and its range, and the expected owners.

**Cost.** A client that sends an empty value to mean none must omit it.

**Tests.** `tests/cases/api/empty_version_id_deletes.py`, `tests/cases/api/empty_headers_are_ignored.py`.
