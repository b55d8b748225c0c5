# A delayed first attempt was applied after its retry, if the client's clock had been fast

**Found by** the independent check of clients, a model.

**Symptom.** A PUT was delayed in a proxy. The client set its clock back, its retry succeeded, and a newer PUT followed.
The first attempt then arrived, and replaced that. The JavaScript SDK corrects its clock by itself, so 3 s sufficed.

**Cause.** The index ordered the attempts of one invocation ID by their `x-amz-date`, and took a first attempt that was
signed after the retry for a new request of a forked worker.

**Fix.** The invocation ID alone identifies a request. For the C++ SDK, a first attempt with the content of a recorded
retry is a duplicate if it was signed at most 30 minutes later, which is the most that two accepted clocks can differ.

**Cost.** That of `bug-crt-retry-applied-twice.md`.

**Tests.** `tests/cases/clients/retry_signed_earlier.py`, `tests/s3/test_repeated_invocation_ids.py`.
