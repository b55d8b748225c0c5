"""The C++ SDK retries slow copies after another client has changed their destinations or sources.

Expected: an error status, not a `200` that is cut, and `200` if nothing has changed. The control
enables versioning.
"""

import http.client

from case import run_case
from support import MIB, Cluster

SIZE = 48 * MIB
CUT_RESPONSE = "a cut 200"
EXPECTED_STATUSES = {
    "overwritten": 409,
    "deleted": 409,
    "tagged": 409,
    "conditional": 409,
    "refused": 412,
    "changed-source": 409,
    "changed-multipart-source": 409,
    "unchanged": 200,
    "unchanged-multipart-source": 200,
}


def check_retry(directory, is_control):
    def put_source(key, body):
        if "multipart" not in key:
            client.put_object(Bucket="videos", Key=key, Body=body)
            return
        upload = {"Bucket": "videos", "Key": key}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        etag = client.upload_part(**upload, PartNumber=1, Body=body)["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        client.complete_multipart_upload(**upload, MultipartUpload=parts)

    def send_copy(name, attempt_number):
        headers = {
            "x-amz-copy-source": f"videos/{name if name.endswith('source') else 'source'}",
            "User-Agent": "aws-sdk-cpp/1.11.500",
            "amz-sdk-invocation-id": name,
            "amz-sdk-request": f"attempt={attempt_number}",
        }
        if name in ("conditional", "refused"):
            headers["If-None-Match"] = "*"
        for _ in range(5):
            try:
                status = cluster.send_request("PUT", f"/videos/copies/{name}", None, headers)[0]
            except http.client.IncompleteRead:
                status = CUT_RESPONSE
            # Slow disks can also fail a valid copy after its head.
            if status != 503 and (status, EXPECTED_STATUSES[name]) != (CUT_RESPONSE, 200):
                break
        return status

    with Cluster(directory / "cluster", "--storage-nodes=3", "--sync-latency-ms=1") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="videos")
        if is_control:
            configuration = {"Status": "Enabled"}
            client.put_bucket_versioning(Bucket="videos", VersioningConfiguration=configuration)
        for key in "source", *(name for name in EXPECTED_STATUSES if name.endswith("source")):
            put_source(key, bytes(SIZE))
        client.put_object(Bucket="videos", Key="copies/refused", Body=b"old")
        for name in EXPECTED_STATUSES:
            status = send_copy(name, 1)
            assert status == (412 if name == "refused" else 200), (name, status)
        client.put_object(Bucket="videos", Key="copies/overwritten", Body=b"new")
        client.delete_object(Bucket="videos", Key="copies/deleted")
        tagging = {"TagSet": [{"Key": "album", "Value": "1"}]}
        client.put_object_tagging(Bucket="videos", Key="copies/tagged", Tagging=tagging)
        for key in "changed-source", "changed-multipart-source":
            put_source(key, b"x" * SIZE)
        for node in cluster.list_nodes("storage"):
            cluster.run_command("admin", "set-sync-latency", f"--node={node['name']}", "400")
        statuses = {name: send_copy(name, 2) for name in EXPECTED_STATUSES}
        return statuses == EXPECTED_STATUSES, f"the retries got {statuses}"


run_case(check_retry)
