# A copy ignored a checksum header

**Found by** the independent check of the API, a model.

**Symptom.** CopyObject with a wrong `x-amz-checksum-crc32` succeeded, so its sender could believe that the copied bytes had that checksum.

**Cause.** Checksum headers were verified only for operations with a body.

**Fix.** CopyObject and UploadPartCopy get `400 InvalidRequest` for a checksum value, unless it is that of their empty request body. S3 defines no such header for them.

**Cost.** A client that sends one must drop it. `x-amz-checksum-algorithm` still works.

**Test.** `test_copy_with_a_checksum_value_is_refused` in `tests/s3/test_unusual_requests.py`.
