"""A resent CompleteMultipartUpload gets its original response. --control resends a PUT."""

import tempfile

from harness import run_case
from support import Cluster


def check_retry(is_control):
    with tempfile.TemporaryDirectory() as directory, Cluster(directory, "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 6})
        client.create_bucket(Bucket="photos")
        upload_id = client.create_multipart_upload(Bucket="photos", Key="key")["UploadId"]
        etag = client.upload_part(
            Bucket="photos", Key="key", UploadId=upload_id, PartNumber=1, Body=b"part"
        )["ETag"]
        body = (
            f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
            "</CompleteMultipartUpload>"
        )
        request = (
            ("PUT", "/photos/key") if is_control else ("POST", f"/photos/key?uploadId={upload_id}")
        )
        responses = [
            cluster.send_request(*request, body, {"Idempotency-Key": "first"}) for _ in range(2)
        ]
        results = [
            (status, headers["x-amz-server-side-encryption"]) for status, headers, _ in responses
        ]
        return results[0] == results[1], f"status and x-amz-server-side-encryption: {results}"


run_case(check_retry)
