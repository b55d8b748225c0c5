"""The C++ SDK retries a slow copy after another client has overwritten its destination.

Expected: `409 OperationAborted`, not a `200` that is cut. The control enables versioning.
"""

import http.client

from case import run_case
from support import MIB, Cluster


def check_retry(directory, is_control):
    def send_copy(attempt_number):
        headers = {
            "x-amz-copy-source": "videos/source",
            "User-Agent": "aws-sdk-cpp/1.11.500",
            "amz-sdk-invocation-id": "1",
            "amz-sdk-request": f"attempt={attempt_number}",
        }
        try:
            return cluster.send_request("PUT", "/videos/copy", None, headers)[0]
        except http.client.IncompleteRead:
            return "a cut 200"

    with Cluster(directory / "cluster", "--storage-nodes=3", "--sync-latency-ms=1") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="videos")
        if is_control:
            configuration = {"Status": "Enabled"}
            client.put_bucket_versioning(Bucket="videos", VersioningConfiguration=configuration)
        client.put_object(Bucket="videos", Key="source", Body=bytes(48 * MIB))
        assert send_copy(1) == 200
        client.put_object(Bucket="videos", Key="copy", Body=b"new")
        for node in cluster.list_nodes("storage"):
            cluster.run_command("admin", "set-sync-latency", f"--node={node['name']}", "400")
        result = send_copy(2)
        return result == 409, f"the retry got {result}"


run_case(check_retry)
