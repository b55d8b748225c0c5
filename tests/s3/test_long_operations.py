"""A copy may outlast the client's read timeout. A completion ends within its own timeout."""

import random
import time

import pytest
from botocore.exceptions import ConnectionClosedError
from urllib3.exceptions import ProtocolError

from local_cluster import LocalCluster
from request_headers import add_headers
from s3_clients import (
    create_client,
    expect_error,
    list_versions,
    put_version,
    read_object,
    set_versioning,
)

READ_TIMEOUT_SECONDS = 2.5


def set_sync_latency(cluster, nodes, latency_ms):
    for node in nodes:
        arguments = f"--node={node['rpc_address']}", str(latency_ms)
        cluster.run_admin("set-sync-latency", *arguments).check_returncode()


def test_copy_outlasts_the_read_timeout(tmp_path):
    with LocalCluster(tmp_path, "--shards=1", "--sync-latency-ms=1") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="videos")
        body = random.Random(0).randbytes(1 << 20) * 256
        client.put_object(Bucket="videos", Key="source", Body=body)
        set_sync_latency(cluster, cluster.list_nodes("storage") + cluster.list_nodes("index"), 150)
        options = {"read_timeout": READ_TIMEOUT_SECONDS, "retries": {"total_max_attempts": 1}}
        start = time.monotonic()
        create_client(cluster, **options).copy_object(
            Bucket="videos", Key="copy", CopySource="videos/source"
        )
        assert time.monotonic() - start > READ_TIMEOUT_SECONDS
        assert read_object(client, "videos", "copy") == body


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_slow_copy_names_its_versions(tmp_path, is_overwritten):
    with LocalCluster(tmp_path, "--shards=1", "--sync-latency-ms=1") as cluster:
        writer = create_client(cluster, 1)
        writer.create_bucket(Bucket="videos")
        set_versioning(writer, "videos", "Enabled")
        source_id = put_version(writer, "videos", "source", bytes(256 << 20))
        set_sync_latency(cluster, cluster.list_nodes("storage") + cluster.list_nodes("index"), 150)
        # This SDK gets its head after 1.6 s.
        client = create_client(cluster, user_agent="aws-sdk-cpp/1.11.500")
        other_ids = []

        def send_request(request, **_):
            request.stream_output = True
            response = client._endpoint.http_session.send(request)
            if is_overwritten and response.status_code == 200 and not other_ids:
                other_ids.append(put_version(writer, "videos", "copy"))
            try:
                assert response.content
            except ProtocolError as error:
                raise ConnectionClosedError(endpoint_url=request.url) from error
            return response

        client.meta.events.register("before-send.s3.CopyObject", send_request)
        response = client.copy_object(Bucket="videos", Key="copy", CopySource="videos/source")
        assert response["CopySourceVersionId"] == source_id
        listed_ids = [id for key, id in list_versions(writer, "videos") if key == "copy"]
        assert sorted(listed_ids) == sorted([response["VersionId"], *other_ids])


def test_slow_duplicate_copy_of_the_cpp_sdk_is_refused_before_its_head(tmp_path):
    with LocalCluster(tmp_path, "--shards=1", "--sync-latency-ms=1") as cluster:
        writer = create_client(cluster, 1)
        writer.create_bucket(Bucket="videos")
        set_versioning(writer, "videos", "Enabled")
        put_version(writer, "videos", "source", bytes(256 << 20))
        client = create_client(cluster, user_agent="aws-sdk-cpp/1.11.500")
        arguments = {"Bucket": "videos", "Key": "copy", "CopySource": "videos/source"}
        with add_headers(client, {"amz-sdk-invocation-id": "1"}):
            client.copy_object(**arguments)
            put_version(writer, "videos", "copy")
            set_sync_latency(cluster, cluster.list_nodes("storage"), 200)
            with expect_error("OperationAborted"):
                client.copy_object(**arguments)


def test_slow_completion_is_refused_and_its_retry_gets_the_version_id(tmp_path):
    with LocalCluster(tmp_path, "--shards=1", "--sync-latency-ms=1") as cluster:
        client = create_client(cluster, retries={"total_max_attempts": 12})
        client.create_bucket(Bucket="videos")
        set_versioning(client, "videos", "Enabled")
        upload = {"Bucket": "videos", "Key": "video"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        etag = client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
        statuses = []

        def end_latency(response, **_):
            statuses.append(response[0].status_code)
            set_sync_latency(cluster, cluster.list_nodes("index"), 0)

        client.meta.events.register_first("needs-retry.s3.CompleteMultipartUpload", end_latency)
        set_sync_latency(cluster, cluster.list_nodes("index"), 3000)
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        version_id = client.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"]
        assert statuses[0] == 503
        assert list_versions(client, "videos") == [("video", version_id)]
