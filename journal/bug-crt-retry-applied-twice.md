# A retry by the AWS CLI's CRT client was applied twice

**Found by** the independent check of clients, a model.

**Symptom.** The response to a PUT was lost, and another client wrote the key. The CLI's retry then replaced that write.
One SIGKILL of a gateway during 2,500 uploads left 4 keys with two versions.

**Cause.** That CRT signs each retry again, but marks it `attempt=1`. The index took a first attempt with another
signature for a new request of a forked worker, and applied that rule to every client.

**Fix.** The invocation ID alone identifies a request, whatever its attempt number or signature. The rule for forked
workers remains only for the C++ SDK's own HTTP client, which `is_cpp_sdk` recognizes.

**Cost.** Up to 4 more index lookups for each mutation of an SDK; not measured. `bug-re-signed-request-applied-twice.md` has the rule for the C++ SDK.

**Tests.** `tests/cases/clients/crt_retry_applied_twice.py`, `tests/s3/test_repeated_invocation_ids.py`.
