# Crt retry applied twice

**Found by** the independent check of clients, a model.

**Symptom.** A retry by the AWS CLI's CRT client is applied twice, over a newer PUT. **This breaks P4.**

**Fix** (fixed). The invocation ID alone identifies a request, whatever its attempt number or clock. Cost (not
measured): up to 4 more index lookups for each SDK mutation.

**Test.** `tests/cases/clients/crt_retry_applied_twice.py`, `tests/s3/test_repeated_invocation_ids.py`.
