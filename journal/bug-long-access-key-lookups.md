# Requests with an impossible access key made `status` say unavailable

**Found by** the independent check of access control, a model.

**Symptom.** 1,000 connections sent GETs whose access key had 31,000 characters. About 8% got 503, and `status` reported `index_unavailable`,
although every real request succeeded.

**Cause.** Each unknown key was looked up at the controller, whatever its length, and the lookups filled the controller's queue.

**Fix.** A key of over 1,024 bytes gets `InvalidAccessKeyId` without a lookup. `create-key` accepts 128; the higher limit leaves room for a root key
that an operator chose.

**Cost.** None.

**Tests.** The case `access/anonymous_long_key_status`.
