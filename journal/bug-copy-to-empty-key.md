# A copy to an empty key ran as CreateBucket, and completions answered checksums wrongly

**Found by** the independent check of the S3 API, a model.

**Symptom.** `PUT /photos/` with `x-amz-copy-source` got 200 and copied nothing. A correct full-object CRC got
`BadDigest` if its upload had named no algorithm. A repeated completion with a wrong size or checksum got 200.

**Cause.** Copy headers were accepted, and ignored, on every operation. A completion computed a checksum only for an
upload with an algorithm, and a repeated one compared only the ETag.

**Fix.** Copy headers on another operation get 400. A completion combines the parts' CRCs if they have the expected
algorithm, and is refused otherwise. A repeated one is checked against the stored object's size and checksum.

**Cost.** Format 5 has a new rejection.

**Tests.** `tests/cases/api/copy_to_empty_key.py`, `tests/cases/api/checksums_answered_wrongly.py`.
