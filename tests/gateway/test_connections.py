"""Progress, half-closed connections, the descriptor limit and shutdown."""

import contextlib
import os
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from raw_http import format_head, open_connection, receive_response, start_upload

from local_cluster import LocalCluster, is_running, wait_until
from s3_clients import create_client, list_keys, read_object

VIDEO = random.Random(1).randbytes(12_000_000)


@contextlib.contextmanager
def start_cluster(directory, gateway_arguments=""):
    arguments = ("--storage-nodes=3", "--shards=4", f"--gateway-args={gateway_arguments}")
    with LocalCluster(directory, *arguments) as cluster:
        client = create_client(cluster, retries={"total_max_attempts": 1})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="video", Body=VIDEO)
        yield cluster, client


def restart_gateway(cluster, client, prefix=(), suffix=()):
    """Extends the command line of the gateway that `client` uses."""

    def is_listening():
        with contextlib.suppress(ConnectionError), open_connection(client):
            return True

    gateway = cluster.list_nodes("gateway")[0]
    cluster.kill_nodes([gateway])
    gateway["command"] = [*prefix, *gateway["command"], *suffix]
    cluster.restart_node(gateway)
    wait_until(is_listening)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), "--memory-budget 256MiB") as (_, client):
        yield client


def download_slowly(client, read_size, slow_seconds):
    """Reads `read_size` bytes ten times per second, and then the rest at once."""
    with open_connection(client, receive_buffer_size=16 << 10) as connection:
        connection.sendall(format_head(client, "GET", "video"))
        response, parts = receive_response(connection), []
        if response.status != 200:
            return response.status
        for _ in range(10 * slow_seconds):
            parts.append(response.read(read_size))
            time.sleep(0.1)
        return b"".join([*parts, response.read()]) == VIDEO


def test_slow_readers_are_not_cut_when_memory_is_short(client):
    with ThreadPoolExecutor(40) as pool:
        read_sizes = [800, 25_000] * 20
        results = pool.map(lambda read_size: download_slowly(client, read_size, 3), read_sizes)
        assert list(results) == [True] * 40


def test_only_a_transfer_without_progress_times_out(tmp_path):
    def upload_slowly(delay_seconds):
        with open_connection(client) as connection:
            connection.sendall(format_head(client, "PUT", f"after-{delay_seconds}", 8))
            for _ in range(8 // delay_seconds):
                connection.sendall(b"x")
                time.sleep(delay_seconds)
            return receive_response(connection).status

    with (
        start_cluster(tmp_path, "--stall-timeout 3s") as (cluster, client),
        ThreadPoolExecutor(4) as pool,
    ):
        # The socket of the slow reader does not become writable within the timeout.
        slow_download = pool.submit(download_slowly, client, 2000, 8)
        stalled_download = pool.submit(download_slowly, client, 0, 8)
        assert list(pool.map(upload_slowly, [1, 8])) == [200, 400]
        assert slow_download.result() is True
        assert "IncompleteRead" in repr(stalled_download.exception())
        assert (
            cluster.sum_metrics("gateway")['groupstore_events_total{event="client_stalled"}'] == 2
        )


@pytest.mark.parametrize(("method", "body"), [("GET", b""), ("PUT", b"body"), ("DELETE", b"")])
def test_half_closed_client_gets_its_answer(client, method, body):
    client.put_object(Bucket="photos", Key="key", Body=b"old")
    with open_connection(client) as connection:
        connection.sendall(format_head(client, method, "key", len(body)) + body)
        connection.shutdown(socket.SHUT_WR)
        response = receive_response(connection)
        expected = {"GET": (200, b"old"), "PUT": (200, b""), "DELETE": (204, b"")}[method]
        assert (response.status, response.read()) == expected
    if method == "PUT":
        assert read_object(client, "photos", "key") == body
    assert ("key" in list_keys(client, "photos")) == (method != "DELETE")


def test_empty_body_gets_100_continue(client):
    with open_connection(client) as connection:
        start_upload(connection, client, "empty", 0)
        assert receive_response(connection).status == 200


def test_gateway_answers_beyond_its_descriptor_limit(tmp_path):
    with start_cluster(tmp_path) as (cluster, client), contextlib.ExitStack() as stack:
        restart_gateway(cluster, client, prefix=["prlimit", "--nofile=1024"])
        for _ in range(1100):
            stack.enter_context(open_connection(client))
        statuses = []
        while statuses[-1:] != [200]:
            assert len(statuses) < 20
            with open_connection(client) as connection:
                connection.settimeout(2)
                connection.sendall(format_head(client, "PUT", "key", 1) + b"x")
                statuses.append(receive_response(connection).status)
            time.sleep(0.1)
        assert set(statuses) <= {200, 503}


def test_sigterm_leaves_the_cluster_healthy_and_lets_a_long_upload_finish(tmp_path):
    with start_cluster(tmp_path) as (cluster, client), open_connection(client) as connection:
        gateway = cluster.list_nodes("gateway")[0]
        start_upload(connection, client, "key", 22)
        os.kill(gateway["pid"], signal.SIGTERM)
        for _ in range(22):
            time.sleep(1)
            connection.sendall(b"x")
        assert receive_response(connection).status == 200
        connection.close()
        wait_until(lambda: not is_running(gateway["pid"]), timeout_seconds=10)
        assert read_object(create_client(cluster, 1), "photos", "key") == b"x" * 22
        status = cluster.get_status()
        assert gateway["name"] not in [node["name"] for node in status["nodes"]]


def test_incomplete_head_does_not_delay_the_shutdown(tmp_path):
    with (
        start_cluster(tmp_path, "--stall-timeout 1h") as (cluster, client),
        open_connection(client) as connection,
    ):
        pid = cluster.list_nodes("gateway")[0]["pid"]
        connection.sendall(b"GET /photos")
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_running(pid), timeout_seconds=20)


def test_shutdown_timeout_ends_a_running_upload(tmp_path):
    with (
        start_cluster(tmp_path, "--shutdown-timeout 1s") as (cluster, client),
        open_connection(client) as connection,
    ):
        pid = cluster.list_nodes("gateway")[0]["pid"]
        start_upload(connection, client, "key", 2)
        connection.sendall(b"x")
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_running(pid), timeout_seconds=10)
        assert list_keys(create_client(cluster, 1), "photos") == ["video"]


def test_running_uploads_keep_their_slots_and_new_clients_learn_the_reason(tmp_path):
    with (
        start_cluster(tmp_path, "--memory-budget 128MiB") as (cluster, client),
        contextlib.ExitStack() as stack,
    ):
        client.close()
        limit = int(cluster.sum_metrics("gateway")['groupstore_state{name="max_connections"}']) // 2
        connections = []
        for _ in range(limit):
            connections.append(stack.enter_context(open_connection(client)))
            start_upload(connections[-1], client, "key", 2)
            connections[-1].sendall(b"x")
        with open_connection(client) as connection:
            connection.sendall(format_head(client, "PUT", "key", 2) + b"xx")
            response = receive_response(connection)
            assert response.status == 503 and b"connection limit" in response.read()
        for connection in connections:
            connection.sendall(b"x")
            assert receive_response(connection).status == 200
        refusals = cluster.sum_metrics("gateway")['groupstore_refusals_total{reason="connections"}']
        assert refusals == 1


def test_refusals_keep_the_connection_and_are_spaced(tmp_path):
    with start_cluster(tmp_path) as (cluster, client):
        limit = f"--key-limit={cluster.manifest['access_key']}:requests=1"
        restart_gateway(cluster, client, suffix=[limit])
        with open_connection(client) as connection:
            start, refusal_count = time.monotonic(), 0
            while refusal_count < 11:
                connection.sendall(format_head(client, "PUT", "key", 100_000) + VIDEO[:100_000])
                response = receive_response(connection)
                refusal_count += b"SlowDown" in response.read()
                assert response.status in (200, 503) and not response.will_close
            assert time.monotonic() - start >= 0.5


def test_distant_clients_beyond_the_connection_limit_get_slow_down(tmp_path):
    with start_cluster(tmp_path) as (cluster, client), contextlib.ExitStack() as stack:
        # This allows 116 connections without a slot, of which 58 wait for one.
        restart_gateway(cluster, client, prefix=["prlimit", "--nofile=1024"])
        upload_head = format_head(client, "PUT", "key", 10, "Expect: 100-continue\r\n")
        while True:
            connection = stack.enter_context(open_connection(client))
            connection.sendall(upload_head)
            if not connection.recv(25).startswith(b"HTTP/1.1 100"):
                break
            connection.sendall(b"x")
        head = format_head(client, "GET", "absent")
        connections = [stack.enter_context(open_connection(client)) for _ in range(100)]
        time.sleep(0.3)
        for connection in connections:
            connection.sendall(head)
        statuses = {receive_response(connection).status for connection in connections}
        assert statuses - {404} == {503}
