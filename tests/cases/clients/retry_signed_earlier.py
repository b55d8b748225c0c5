"""A delayed first attempt must not be applied after its retry, whatever the client's clock does.

boto3's first attempt is delayed in a proxy, and its connection is closed. The client's clock, 5 s
fast until then, is corrected. The retry succeeds, and so does a newer PUT. Then the first attempt
arrives. With --control the clock stays 5 s fast.
"""

import datetime

import botocore.auth
from case import run_case
from http_proxy import Proxy
from support import Cluster, Target


def check_behaviour(directory, is_control):
    clock_offset_seconds = 5
    get_current_datetime = botocore.auth.get_current_datetime
    botocore.auth.get_current_datetime = lambda: (
        get_current_datetime() + datetime.timedelta(seconds=clock_offset_seconds)
    )
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(1, retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        name = {"Bucket": "photos", "Key": "avatar.jpg"}
        attempts = []

        def handle_request(request):
            nonlocal clock_offset_seconds
            attempts.append(request)
            if len(attempts) > 1:
                return request.send_to(cluster.endpoints[0])
            if not is_control:
                clock_offset_seconds = 0
            return None

        target = Target([Proxy(handle_request).endpoint], cluster.access_key, cluster.secret_key)
        target.create_client(retries={"total_max_attempts": 5}).put_object(**name, Body=b"old")
        client.put_object(**name, Body=b"new")
        assert client.get_object(**name)["Body"].read() == b"new"
        attempts[0].send_to(cluster.endpoints[0])

        body = client.get_object(**name)["Body"].read()
        version_count = len(client.list_object_versions(Bucket="photos")["Versions"])
        names = ("amz-sdk-invocation-id", "amz-sdk-request", "x-amz-date")
        headers = [[attempt.headers[name] for name in names] for attempt in attempts]
        return (body, version_count) == (b"new", 2), (
            f"body={body} (expected b'new'), version_count={version_count} (expected 2), "
            f"attempts={headers}"
        )


run_case(check_behaviour)
