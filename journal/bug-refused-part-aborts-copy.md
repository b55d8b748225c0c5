# One refused part aborted a multipart copy

**Found by** an independent tester of the connectors, a model.

**Symptom.** While the target answered a tenth of the PUTs with 503, an object of 80 parts never arrived.

**Cause.** Any failure of a part aborted the upload, and the next attempt sent all parts again.

**Fix.** A part gets up to six attempts within its upload.

**Cost.** A multipart copy takes up to six timeouts to fail while the target does not answer.

**Test.** `test_a_refused_part_is_sent_again_within_its_upload` in `tests/feed/test_replication_errors.py`.
