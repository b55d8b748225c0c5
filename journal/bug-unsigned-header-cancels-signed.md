# An unsigned header cancelled a signed one

**Found by** the independent check of access control, a model.

**Symptom.** A URL that was presigned for one `Range` returned the whole object with an unsigned `If-Range`. A URL for 11 bytes stored 1 byte with an
unsigned `x-amz-content-sha256` that announced chunks. A form with unsigned `x-amz-` headers got 204, and they were dropped.

**Cause.** SigV4 required a signature only for `host` and `x-amz-` headers, and exempted the payload header whatever its value. Forms were not
checked. `If-Match` and `If-None-Match` override the conditions on dates in the same way as `If-Range` overrides `Range`.

**Fix.** One function, `needs_signature`, says which headers must be signed: it adds the three overriding headers if the overridden one is signed,
and a payload header that changes the framing. A form refuses `x-amz-` headers like any other request.

**Cost.** Such requests get `403 AccessDenied`. A proxy that adds `If-Range` to a request with a signed `Range` must stop.

**Tests.** `tests/s3/test_unsigned_headers.py`, and the cases `access/presigned_range_if_range` and `access/unsigned_headers_accepted`.
