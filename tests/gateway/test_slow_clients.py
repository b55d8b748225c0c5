"""Slow, refused and disconnected clients, and shutdown, on gateways with little memory."""

import contextlib
import os
import random
import signal

import pytest
from raw_http import format_head, open_connection, receive_response, start_upload

from benchmark.host import read_peak_mebibytes
from local_cluster import LocalCluster, is_running, wait_until
from s3_clients import create_client, list_keys, read_object, send_raw_request

MEMORY_BUDGET_MIB = 256
ARGUMENTS = (f"--gateway-args=--memory-budget {MEMORY_BUDGET_MIB}MiB --threads 2",)
PHOTO = random.Random(0).randbytes(900_000)
VIDEO = random.Random(1).randbytes(21_000_000)


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *ARGUMENTS) as running:
        create_client(running).create_bucket(Bucket="photos")
        yield running


@pytest.fixture
def client(small_cluster):
    return create_client(small_cluster, retries={"total_max_attempts": 1})


def send_head(connection, *arguments, **options):
    connection.sendall(format_head(*arguments, **options))


def read_peak_memory_mib(cluster):
    return read_peak_mebibytes(cluster.list_nodes("gateway")[0]["pid"])


@pytest.mark.parametrize("body", [PHOTO, VIDEO], ids=["photo", "video"])
def test_paused_uploaders_free_their_memory_and_can_continue(small_cluster, client, body):
    # The first ones send more than the gateway's memory for uploads.
    sent_lengths = ([800_000] * 200 if body is PHOTO else [3_000_000] * 50) + [100] * 300
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(client)) for _ in sent_lengths]
        for connection, sent_length in zip(connections, sent_lengths, strict=True):
            send_head(connection, client, "PUT", "stalled", len(body))
            connection.sendall(body[:sent_length])
        client.put_object(Bucket="photos", Key="fast", Body=body)
        assert read_object(client, "photos", "fast") == body

        for connection, sent_length in (connections[0], sent_lengths[0]), (connections[-1], 100):
            connection.sendall(body[sent_length:])
            assert receive_response(connection).status == 200
            assert read_object(client, "photos", "stalled") == body
    assert read_peak_memory_mib(small_cluster) <= MEMORY_BUDGET_MIB


def test_paused_downloaders_leave_memory_for_others(small_cluster, client):
    client.put_object(Bucket="photos", Key="video", Body=VIDEO)
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            connection = stack.enter_context(open_connection(client))
            send_head(connection, client, "GET", "video")
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert read_object(client, "photos", "video") == VIDEO
    assert read_peak_memory_mib(small_cluster) <= MEMORY_BUDGET_MIB


def test_aws_chunk_may_hold_a_whole_large_body(small_cluster, client):
    body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(VIDEO), VIDEO)
    headers = {
        "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(len(VIDEO)),
    }
    assert send_raw_request(small_cluster, "PUT", "/photos/chunk", body, headers)[0] == 200
    assert read_object(client, "photos", "chunk") == VIDEO


@pytest.mark.parametrize(
    ("body", "is_reusable"), [(b"x", True), (PHOTO, True), (VIDEO, False)], ids=range(3)
)
def test_refusal_reaches_a_client_that_first_sends_its_whole_body(client, body, is_reusable):
    with open_connection(client) as connection:
        for _ in range(3 if is_reusable else 1):
            send_head(connection, client, "PUT", "key", len(body), bucket="missing")
            connection.sendall(body)
            response = receive_response(connection)
            assert b"NoSuchBucket" in response.read()
            assert response.will_close != is_reusable


def test_refusal_names_its_reason_its_request_and_a_retry_delay(tmp_path):
    with LocalCluster(tmp_path, "--gateways=1") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        cluster.kill_nodes(cluster.list_nodes("storage"))
        with open_connection(client) as connection:
            send_head(connection, client, "PUT", "key", 1)
            connection.sendall(b"x")
            refusal = receive_response(connection)
            document = refusal.read().decode()
    assert (refusal.status, refusal.headers["Retry-After"]) == (503, "1")
    assert int(refusal.headers["x-amz-retry-after"]) > 0
    assert "<Code>SlowDown</Code>" in document and "storage nodes" in document
    assert f"<RequestId>{refusal.headers['x-amz-request-id']}</RequestId>" in document


def test_refusal_precedes_100_continue(client):
    with open_connection(client) as connection:
        send_head(connection, client, "PUT", "key", 10, "Expect: 100-continue\r\n", "missing")
        assert connection.recv(12) == b"HTTP/1.1 404"


def test_disconnected_client_is_not_committed(tmp_path):
    with LocalCluster(tmp_path, "--sync-latency-ms=100..100") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="kept", Body=b"x")
        with open_connection(client) as connection:
            send_head(connection, client, "PUT", "abandoned", 1)
            connection.sendall(b"x")
        labels = f'access_key="{cluster.manifest["access_key"]}",result="disconnected"'
        name = f"groupstore_access_key_requests_total{{{labels}}}"
        wait_until(lambda: cluster.sum_metrics("gateway")[name] == 1)
        for _ in range(2):
            client.put_object(Bucket="photos", Key="kept", Body=b"x")
        assert list_keys(client, "photos") == ["kept"]


def test_sigterm_lets_a_running_upload_finish(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        pid = cluster.list_nodes("gateway")[0]["pid"]

        def is_port_closed():
            with contextlib.suppress(ConnectionError), open_connection(client):
                return False
            return True

        with open_connection(client) as connection, open_connection(client):
            start_upload(connection, client, "key", len(PHOTO))
            connection.sendall(PHOTO[:1000])
            os.kill(pid, signal.SIGTERM)
            wait_until(is_port_closed)
            connection.sendall(PHOTO[1000:])
            assert receive_response(connection).status == 200
            wait_until(lambda: not is_running(pid), timeout_seconds=10)
        assert read_object(create_client(cluster, 1), "photos", "key") == PHOTO


def test_stalled_connections_at_the_limit_are_closed_for_new_clients(tmp_path):
    # This budget allows 744 connections.
    with (
        LocalCluster(tmp_path, "--gateway-args=--memory-budget 128MiB") as cluster,
        contextlib.ExitStack() as stack,
    ):
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        for _ in range(800):
            send_head(stack.enter_context(open_connection(client)), client, "PUT", "stalled", 1)
        with open_connection(client) as connection:
            send_head(connection, client, "PUT", "key")
            assert receive_response(connection).status == 200
