# An SSE-C key rotation committed, and its retry got 400

**Found by** the independent check of the S3 API, a model.

**Symptom.** A copy onto itself from one customer key to another was resent just before it committed. In 9 and 14 of 400
rotations the retry got 400, although only the new key read the object. A copy that had got 400 was also applied when it
was resent later.

**Cause.** The retry found no record yet, and then read the rotated row. The source's key was checked when the download
opened, and that error was returned without going through the log.

**Fix.** The key is checked while the copy is planned, and its error is committed as a rejection. If another attempt has
committed first, the shard answers with that outcome.

**Cost.** A copy with a wrong key takes a commit. Format 5 has a new rejection.

**Tests.** `tests/cases/api/key_rotation_retry_gets_400.py`, `tests/cases/api/rejected_copy_applied_when_resent.py`.
