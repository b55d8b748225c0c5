"""A request needs its permission when it takes effect, and a cached permission has a lease."""

import contextlib
import json
import os
import signal
import socket
import time
from http.client import HTTPResponse
from urllib.parse import urlsplit

import pytest
import urllib3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, list_keys, read_object, run_key_command, send_unsigned_request

LEASE_SECONDS = 3


def send_head(cluster, key, method, path, headers=None):
    url = urlsplit(cluster.manifest["endpoints"][0] + path)
    headers = {"Host": url.netloc, "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"} | (headers or {})
    request = AWSRequest(method, url.geturl(), headers)
    credentials = Credentials(key["access_key"], key["secret_key"])
    SigV4Auth(credentials, "s3", cluster.manifest["region"]).add_auth(request)
    lines = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    connection = socket.create_connection((url.hostname, url.port), timeout=60)
    connection.sendall(f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode())
    return connection


def receive_status(connection):
    response = HTTPResponse(connection)
    response.begin()
    return response.status


@pytest.mark.parametrize("change", ["revocation", "denial", "other setting"])
def test_request_is_authorized_again_after_its_body(cluster, writer, bucket, change):
    key = run_key_command(cluster, "create-key", bucket, "--admin")
    for name in ("deleted", "replaced", "copied"):
        writer.put_object(Bucket=bucket, Key=name, Body=b"original")
    upload_id = writer.create_multipart_upload(Bucket=bucket, Key="video")["UploadId"]
    tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
    requests = [
        ("POST", "?delete", "<Delete><Object><Key>deleted</Key></Object></Delete>", {}),
        ("POST", "?erase", '{"prefixes": ["erased/"]}', {}),
        ("PUT", "?tagging", tags, {}),
        ("PUT", "/replaced", "late", {}),
        ("PUT", f"/video?partNumber=1&uploadId={upload_id}", "late", {}),
        ("PUT", "/copy", "", {"x-amz-copy-source": f"{bucket}/copied"}),
    ]
    with contextlib.ExitStack() as stack:
        connections = []
        for method, path, _, headers in requests:
            headers = headers | {"Transfer-Encoding": "chunked", "Expect": "100-continue"}
            connection = send_head(cluster, key, method, f"/{bucket}{path}", headers)
            connections.append(stack.enter_context(connection))
            assert connection.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
        if change == "revocation":
            run_key_command(cluster, "revoke-key", key["access_key"])
        elif change == "denial":
            statement = {"Effect": "Deny", "Principal": {"AWS": key["access_key"]}}
            statement |= {"Action": "s3:*", "Resource": "*"}
            writer.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": statement}))
        else:
            writer.delete_public_access_block(Bucket=bucket)
        if change != "other setting":
            url = create_client(cluster, key=key).generate_presigned_url(
                "get_object", {"Bucket": bucket, "Key": "copied"}
            )
            wait_until(lambda: send_unsigned_request("GET", url).status == 403)
        statuses = []
        for connection, (_, _, body, _) in zip(connections, requests, strict=True):
            chunk = f"{len(body):x}\r\n{body}\r\n" if body else ""
            connection.sendall(f"{chunk}0\r\n\r\n".encode())
            statuses.append(receive_status(connection))
    if change == "other setting":
        assert statuses == [200, 202, 204, 200, 200, 200]
        return
    # DeleteObjects reports a denial for each key.
    assert statuses == [403 if change == "revocation" else 200] + [403] * 5
    assert list_keys(writer, bucket) == ["copied", "deleted", "replaced"]
    assert read_object(writer, bucket, "replaced") == b"original"
    assert "Parts" not in writer.list_parts(Bucket=bucket, Key="video", UploadId=upload_id)


def test_form_is_authorized_again_after_its_file(cluster, writer, bucket):
    key = run_key_command(cluster, "create-key", bucket, f"--write={bucket}")
    client = create_client(cluster, key=key)
    form = client.generate_presigned_post(bucket, "photo")
    fields = form["fields"] | {"file": ("photo", bytes(100_000))}
    body, content_type = urllib3.encode_multipart_formdata(fields)

    def generate_body():
        yield body[:-1000]
        run_key_command(cluster, "revoke-key", key["access_key"])
        url = client.generate_presigned_url("head_bucket", {"Bucket": bucket})
        wait_until(lambda: send_unsigned_request("HEAD", url).status == 403)
        yield body[-1000:]

    headers = {"Content-Type": content_type}
    response = send_unsigned_request("POST", form["url"], body=generate_body(), headers=headers)
    assert response.status == 403
    assert list_keys(writer, bucket) == []


def test_paused_gateway_refuses_a_key_that_was_revoked_meanwhile(tmp_path):
    with LocalCluster(tmp_path, "--gateways=1", "--shards=1") as cluster:
        key = run_key_command(cluster, "create-key", "leaked", "--admin")
        client = create_client(cluster, key=key)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="photo", Body=b"photo")
        with contextlib.ExitStack() as stack:
            pid = cluster.list_nodes("gateway")[0]["pid"]
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
            run_key_command(cluster, "revoke-key", key["access_key"])
            connections = [
                stack.enter_context(send_head(cluster, key, "GET", "/photos/photo"))
                for _ in range(20)
            ]
            os.kill(pid, signal.SIGCONT)
            assert set(map(receive_status, connections)) <= {403, 503}


def test_index_nodes_extend_the_lease_while_the_controller_has_no_quorum(tmp_path):
    with LocalCluster(tmp_path, "--index-nodes=6", "--shards=1", "--gateways=1") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="photo", Body=b"photo")
        # Its success shows that most index nodes have read the catalog.
        key = run_key_command(cluster, "create-key", "unused", "--admin")
        run_key_command(cluster, "revoke-key", key["access_key"])
        controller, shard = (group["voters"] for group in cluster.get_status()["groups"])
        names = sorted(controller, key=lambda name: name in shard)[:2]
        cluster.kill_nodes([node for node in cluster.list_nodes() if node["name"] in names])
        time.sleep(2 * LEASE_SECONDS)
        client.put_object(Bucket="photos", Key="photo", Body=b"new")
        assert read_object(client, "photos", "photo") == b"new"
        url = f"http://{cluster.list_nodes('gateway')[0]['metrics_address']}/readyz"
        assert send_unsigned_request("GET", url).status == 200


def test_revocation_is_unconfirmed_while_two_index_nodes_are_silent(tmp_path):
    """They could be half of the index nodes that a gateway with an outdated map knows."""
    with LocalCluster(tmp_path, "--index-nodes=5", "--shards=8", "--gateways=1") as cluster:
        key = run_key_command(cluster, "create-key", "leaked", "--admin")
        signer = create_client(cluster, key=key, signature_version="s3v4")
        url = signer.generate_presigned_url("list_buckets")
        assert send_unsigned_request("GET", url).status == 200
        voters = cluster.get_status()["groups"][0]["voters"]
        nodes = [node for node in cluster.list_nodes("index") if node["name"] not in voters]
        cluster.kill_nodes(nodes)
        arguments = ["revoke-key", key["access_key"]]
        result = cluster.run_admin(*arguments, f"--cluster={cluster.manifest_file}")
        assert result.returncode == 1
        assert "only 3 of 5 index nodes" in result.stderr
        assert send_unsigned_request("GET", url).status == 403
        cluster.restart_node(nodes[0])
        run_key_command(cluster, *arguments)
