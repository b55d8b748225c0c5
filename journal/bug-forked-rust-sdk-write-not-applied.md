# A forked Rust SDK process's write was acknowledged and not applied

**Found by** a developer, a model, by reading the SDK's source, and then shown with `aws-sdk-s3` 1.168.0.

**Symptom.** A program used the SDK once, and then forked a child for each request, while boto3 wrote the key between them. Of three DELETEs, the last two
succeeded and left the object. So did the second of two identical PUTs. A PUT with another body got `IdempotencyParameterMismatch`.

**Cause.** The SDK draws invocation IDs from a generator in the process's memory, so every child sent the same ID. Only the C++ SDK was known to do that.

**Fix.** The gateway applies the rules for forked processes to the Rust SDK too: a different write is applied, and an identical one is confirmed only while its effect holds.
The AWS CRT needs no such rule: its source draws each ID anew with `aws_uuid_init`. That was read, not run.

**Remaining.** An attempt that is marked as a retry gets the recorded outcome. So a forked process's identical write is still acknowledged and not applied if its first
attempt was lost or got `SlowDown`. Refusing those too was tried, and an independent tester, a model, showed that it gives every real retry of a conditional PUT a 409.
The two send the same requests.

**Cost.** A first attempt that a proxy resends gets `409 OperationAborted` if the key has changed since, or if its own success has made its condition false.

**Tests.** The cases with the Rust SDK's user agent in `tests/s3/test_repeated_invocation_ids.py`. The last one is expected to fail, and shows what remains.
