"""The C++ SDK retries a slow copy after the current version of its multipart source was removed, so
that an older one of the same size is current.

Expected: 409, not a `200` that is cut. The control leaves the disks fast.
"""

import http.client

from case import run_case
from support import MIB, Cluster

SIZE = 40 * MIB


def check_retry(directory, is_control):
    def put_source(body):
        upload = {"Bucket": "videos", "Key": "source"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        etag = client.upload_part(**upload, PartNumber=1, Body=body)["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        return client.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"]

    def send_copy(attempt_number):
        headers = {
            "x-amz-copy-source": "videos/source",
            "User-Agent": "aws-sdk-cpp/1.11.500",
            "amz-sdk-invocation-id": "copy",
            "amz-sdk-request": f"attempt={attempt_number}",
        }
        try:
            return cluster.send_request("PUT", "/videos/copy", None, headers)[0]
        except http.client.IncompleteRead:
            return "a cut 200"

    with Cluster(directory / "cluster", "--storage-nodes=3", "--sync-latency-ms=1") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="videos")
        client.put_bucket_versioning(Bucket="videos", VersioningConfiguration={"Status": "Enabled"})
        put_source(b"x" * SIZE)
        version_id = put_source(bytes(SIZE))
        assert send_copy(1) == 200
        client.delete_object(Bucket="videos", Key="source", VersionId=version_id)
        for node in [] if is_control else cluster.list_nodes("storage"):
            cluster.run_command("admin", "set-sync-latency", f"--node={node['name']}", "250")
        statuses = [send_copy(attempt_number) for attempt_number in (2, 3, 4)]
        return statuses == [409] * 3, f"the retries got {statuses}"


run_case(check_retry)
