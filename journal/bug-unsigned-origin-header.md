# An unsigned `x-groupstore-origin` kept a write from being replicated

**Found by** the independent check of the S3 API, a model.

**Symptom.** Someone who could add a header to a PUT that an `--admin` or `--replicate` key had signed named the target as its origin. The PUT got
200 and never reached the target, while `is_caught_up` was true.

**Cause.** The gateway checked that the request had SigV4 in a header, and not that the signature covered the origin.

**Fix.** With SigV4 in a header, every `x-groupstore-` header must be signed, or the request gets `403 AccessDenied`. With any other mechanism those
headers have no effect, as before. The replication client already signs them.

**Cost.** None for groupstore itself.

**Tests.** `test_replication_header_must_be_signed` in `tests/s3/test_unsigned_headers.py`, and the case `api/unsigned_origin_skips_replication`.
