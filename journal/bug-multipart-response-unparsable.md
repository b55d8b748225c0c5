# boto3 could not upload a key with a control character in parts

**Found by** the independent check of clients, a model.

**Symptom.** For a key with U+0001 or U+FFFF, boto3 could not parse the response to CreateMultipartUpload, and reported 500.

**Cause.** The response repeats the key, and XML 1.0 has no way to write those characters. Unlike listings, these operations have no URL encoding.

**Fix.** The responses of CreateMultipartUpload, ListParts and CompleteMultipartUpload omit such a `Key`. The client named it in its request.

**Cost.** A client with a lenient parser no longer gets that element for such a key.

**Test.** `test_multipart_upload_of_a_key_that_xml_cannot_hold` in `tests/s3/test_unusual_requests.py`.
