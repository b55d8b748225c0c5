"""A PUT that the AWS CLI's CRT client retries must be applied once, and must not replace a newer
PUT.

The response to the first attempt is lost. Another client then overwrites the key and reads it back.
The CLI retries with the same amz-sdk-invocation-id. With --control it uses its classic client.
"""

import os
import subprocess
import time

from case import run_case
from http_proxy import Proxy
from support import Cluster


def check_behaviour(directory, is_control):
    version = subprocess.run(
        ["aws", "--version"], capture_output=True, text=True, check=True
    ).stdout
    assert version.startswith("aws-cli/2"), f"the CRT client needs AWS CLI 2 in PATH, not {version}"
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(1, retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        name = {"Bucket": "photos", "Key": "avatar.jpg"}
        attempts, lost_responses = [], []

        def handle_request(request):
            response = request.send_to(cluster.endpoints[0])
            if request.method != "PUT":
                return response
            names = ("amz-sdk-invocation-id", "amz-sdk-request", "x-amz-date")
            attempts.append([request.headers.get(name) for name in names])
            if lost_responses or not response.startswith(b"HTTP/1.1 200"):
                return response
            lost_responses.append(response)
            client.put_object(**name, Body=b"new")
            assert client.get_object(**name)["Body"].read() == b"new"
            time.sleep(1)  # The retry gets another x-amz-date.
            return None

        proxy = Proxy(handle_request)
        (directory / "avatar.jpg").write_bytes(b"old")
        transfer_client = "classic" if is_control else "crt"
        (directory / "config").write_text(
            f"[default]\ns3 =\n  preferred_transfer_client = {transfer_client}\n"
            "  target_bandwidth = 100MB/s\n"
        )
        environment = os.environ | {
            "HOME": str(directory),
            "AWS_CONFIG_FILE": str(directory / "config"),
            "AWS_ACCESS_KEY_ID": cluster.access_key,
            "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
            "AWS_DEFAULT_REGION": "us-east-1",
        }
        command = ["aws", "--endpoint-url", proxy.endpoint, "s3", "cp", "--quiet"]
        command += [str(directory / "avatar.jpg"), "s3://photos/avatar.jpg"]
        subprocess.run(command, env=environment, check=True, timeout=120)
        assert len(attempts) >= 2, f"the CLI did not retry: attempts={attempts}"
        assert len({attempt[0] for attempt in attempts} - {None}) == 1, f"attempts={attempts}"
        body = client.get_object(**name)["Body"].read()
        version_count = len(client.list_object_versions(Bucket="photos")["Versions"])
        return (body, version_count) == (b"new", 2), (
            f"body={body} (expected b'new'), version_count={version_count} (expected 2), "
            f"attempts={attempts}"
        )


run_case(check_behaviour)
