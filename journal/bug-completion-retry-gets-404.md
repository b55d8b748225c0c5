# A completion's retry got 404 or 412 although the object was stored

**Found by** the independent check of the S3 API, a model.

**Symptom.** While index syncs were slow, `mc cp` retried a completion, got `NoSuchUpload` and exited 1. Of two
concurrent identical completions with `If-None-Match: *`, one got 412 for its own object.

**Cause.** The gateway recognized a completed upload only if its first read found no upload. If the other completion
committed between that read and its own commit, the shard rejected it.

**Fix.** The shard itself confirms a completion if the key's current object came from that upload and has that ETag,
before it tests any condition.

**Cost.** None. Only commands of format 5 get this rule, so older logs replay as before.

**Tests.** `tests/cases/api/completion_retry_gets_404.py`, also with `--concurrent`.
