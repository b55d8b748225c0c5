"""The access log, request metrics, and the client's address behind a load balancer."""

import contextlib
import json
import os
import socket
import struct
import time
from pathlib import Path

import pytest
from raw_http import format_head, open_connection, receive_response, start_upload

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, expect_error

V2_PREFIX = b"\r\n\r\n\0\r\nQUIT\n"
V2_ADDRESSES = socket.inet_aton("192.0.2.2") + socket.inet_aton("10.0.0.1") + b"\x04\x00\x01\xbb"
V2_TRAILER = b"\x04\x00\x02ab"
TRUSTED_ADDRESS = "127.0.0.2"


def start_cluster(directory, log_file, flags=""):
    arguments = ("--gateways=1", "--storage-nodes=3", "--shards=4")
    flags = f"--gateway-args=--access-log {log_file} {flags}"
    return LocalCluster(directory / "data", *arguments, flags)


@pytest.fixture(scope="module")
def logged_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    flags = f"--trusted-proxy {TRUSTED_ADDRESS},10.0.0.0/8 --proxy-protocol"
    with start_cluster(directory, directory / "access.log", flags) as cluster:
        cluster.log_file = directory / "access.log"
        create_client(cluster).create_bucket(Bucket="photos")
        yield cluster


def find_line(cluster, request_id):
    def list_lines():
        text = cluster.log_file.read_text() if cluster.log_file.exists() else ""
        lines = map(json.loads, text.split("\n")[:-1])
        return [line for line in lines if line["request_id"] == request_id]

    wait_until(list_lines, timeout_seconds=10)
    [line] = list_lines()
    return line


def connect_from(client, source_address):
    port = int(client.meta.endpoint_url.rpartition(":")[2])
    return socket.create_connection(("127.0.0.1", port), 20, (source_address, 0))


def test_line_describes_the_request_also_after_a_rotation(logged_cluster):
    client = create_client(logged_cluster)
    logged_cluster.log_file.rename(logged_cluster.log_file.with_suffix(".1"))
    key = 'a"\n{"status":500}\x1b/é'
    put = client.put_object(Bucket="photos", Key=key, Body=b"body")
    get = client.get_object(Bucket="photos", Key=key)
    for response, method, received_bytes, sent_bytes in [(put, "PUT", 4, 0), (get, "GET", 0, 4)]:
        line = find_line(logged_cluster, response["ResponseMetadata"]["RequestId"])
        expected = {"client_address": "127.0.0.1", "method": method, "status": 200}
        expected |= {"access_key": logged_cluster.manifest["access_key"], "bucket": "photos"}
        expected |= {"operation": f"{method.title()}Object", "key": key}
        expected |= {"received_bytes": received_bytes, "sent_bytes": sent_bytes}
        assert {name: line[name] for name in expected} == expected
        assert line["is_complete"] and line["duration_us"] > 0 and line["time"].endswith("Z")


def test_stage_times_explain_a_slow_upload(tmp_path):
    flags = f"--gateway-args=--access-log {tmp_path / 'access.log'}"
    arguments = ("--gateways=1", "--storage-nodes=3", "--shards=4", "--fault-injection", flags)
    with LocalCluster(tmp_path / "data", *arguments) as cluster:
        cluster.log_file = tmp_path / "access.log"
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="first", Body=b"body")
        slow_node = cluster.list_nodes("storage")[1]
        directory = f"--cluster={tmp_path / 'data'}"
        cluster.run_admin("set-sync-latency", f"--node={slow_node['name']}", "400", directory)
        put = client.put_object(Bucket="photos", Key="key", Body=b"body")
        get = client.get_object(Bucket="photos", Key="key")
        put_line, get_line = (
            find_line(cluster, response["ResponseMetadata"]["RequestId"]) for response in (put, get)
        )
        assert put_line["append_us"] >= put_line["slowest_disk_sync_us"] >= 400_000
        assert put_line["duration_us"] >= put_line["append_us"] + put_line["commit_us"]
        assert put_line["commit_us"] > 0 and put_line["shard_id"] == get_line["shard_id"]
        assert put_line["slowest_disk_id"] is not None and get_line["slowest_disk_id"] is None
        assert get_line["lookup_us"] > 0 and get_line["read_us"] > 0
        gateway_log = Path(cluster.list_nodes("gateway")[0]["log_file"]).read_text()
        assert "slow request" in gateway_log and "slowest_disk_sync_us" in gateway_log


def test_only_real_keys_and_buckets_become_labels(logged_cluster):
    client, access_key = create_client(logged_cluster), logged_cluster.manifest["access_key"]
    client.create_bucket(Bucket="counted")
    client.put_object(Bucket="counted", Key="key", Body=b"body")
    with expect_error("NoSuchBucket"):
        client.get_object(Bucket="invented", Key="key")
    stranger = create_client(logged_cluster, key={"access_key": "invented", "secret_key": "x"})
    with expect_error("InvalidAccessKeyId"):
        stranger.list_buckets()
    metrics = logged_cluster.sum_metrics("gateway")
    assert metrics['groupstore_bucket_bytes_total{bucket="counted",direction="received"}'] == 4
    labels = f'access_key="{access_key}",result="client_error"'
    assert metrics[f"groupstore_access_key_requests_total{{{labels}}}"] >= 1
    assert [name for name in metrics if "invented" in name] == []


def test_request_latency_excludes_a_slow_client(logged_cluster):
    def sum_seconds():
        name = 'groupstore_request_seconds_sum{operation="PutObject"}'
        return logged_cluster.sum_metrics("gateway")[name]

    client, previous_seconds = create_client(logged_cluster), sum_seconds()
    with open_connection(client) as connection:
        start_upload(connection, client, "key", 1)
        time.sleep(3)
        connection.sendall(b"x")
        assert receive_response(connection).status == 200
    assert 0 < sum_seconds() - previous_seconds < 2


@pytest.mark.parametrize(
    ("source_address", "header", "expected"),
    [
        ("127.0.0.1", b"", "127.0.0.1"),
        (TRUSTED_ADDRESS, b"PROXY TCP4 192.0.2.1 10.0.0.1 1024 443\r\n", "192.0.2.1"),
        (TRUSTED_ADDRESS, b"PROXY TCP6 2001:db8::1 ::1 1024 443\r\n", "2001:db8::1"),
        (TRUSTED_ADDRESS, b"PROXY TCP4 10.0.0.2 10.0.0.1 1024 443\r\n", "198.51.100.2"),
        (TRUSTED_ADDRESS, b"PROXY UNKNOWN\r\n", "198.51.100.2"),
        (
            TRUSTED_ADDRESS,
            V2_PREFIX + struct.pack(">BBH", 0x21, 0x11, 17) + V2_ADDRESSES + V2_TRAILER,
            "192.0.2.2",
        ),
    ],
    ids=["direct", "v1", "v1-ipv6", "second-proxy", "unknown", "v2"],
)
def test_only_a_trusted_proxy_names_the_client(logged_cluster, source_address, header, expected):
    client = create_client(logged_cluster)
    head = format_head(client, "PUT", "key", 0, "X-Forwarded-For: 198.51.100.1, 198.51.100.2\r\n")
    with connect_from(client, source_address) as connection:
        connection.sendall(header + head)
        response = receive_response(connection)
    line = find_line(logged_cluster, response.headers["x-amz-request-id"])
    assert (line["status"], line["client_address"]) == (200, expected)


def test_proxy_header_is_required_from_a_trusted_proxy_and_refused_from_others(logged_cluster):
    client = create_client(logged_cluster)
    head = format_head(client, "PUT", "key")
    with connect_from(client, TRUSTED_ADDRESS) as connection, pytest.raises(ConnectionError):
        connection.sendall(head)
        receive_response(connection)
    with open_connection(client) as connection:
        connection.sendall(b"PROXY TCP4 192.0.2.1 10.0.0.1 1024 443\r\n" + head)
        assert receive_response(connection).status == 400


def test_stalled_log_drops_lines_and_blocks_no_request(tmp_path):
    os.mkfifo(tmp_path / "access.log")
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, os.open(tmp_path / "access.log", os.O_RDWR))
        cluster = stack.enter_context(start_cluster(tmp_path, tmp_path / "access.log"))
        connection = stack.enter_context(open_connection(create_client(cluster)))
        # Each line holds the method, so that 1,000 exceed both buffers of the log.
        for _ in range(1000):
            connection.sendall(b"X" * 20_000 + b" / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert b"<Error>" in receive_response(connection).read()
        metrics = cluster.sum_metrics("gateway")
        assert metrics['groupstore_events_total{event="access_log_dropped"}'] > 0
