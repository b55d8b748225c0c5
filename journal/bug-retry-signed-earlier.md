# Retry signed earlier

**Found by** the independent check of clients, a model.

**Symptom.** So is a delayed first attempt, if the client's clock was 3 s fast.

**Fix** (fixed). The invocation ID alone identifies a request, whatever its attempt number or clock. Cost (not
measured): up to 4 more index lookups for each SDK mutation.

**Test.** `tests/cases/clients/retry_signed_earlier.py`, `tests/s3/test_repeated_invocation_ids.py`.
