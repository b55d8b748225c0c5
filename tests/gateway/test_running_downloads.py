"""A download that has begun is completed, and keeps no other download from starting."""

import contextlib
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from raw_http import format_head, open_connection, receive_response

from benchmark.host import read_peak_mebibytes
from fixture_archive import extract_cluster
from local_cluster import BINARY, LocalCluster, wait_until
from s3_clients import create_client, read_object

VIDEO = random.Random(0).randbytes(24 << 20)
BUDGET_MIB = 256
SMALL_GATEWAY = "--gateways=1", f"--gateway-args=--memory-budget={BUDGET_MIB}MiB"


def store_objects(cluster, bodies):
    """Returns a client without retries."""
    client = create_client(cluster)
    client.create_bucket(Bucket="photos")
    for key, body in bodies.items():
        client.put_object(Bucket="photos", Key=key, Body=body)
    return create_client(cluster, retries={"total_max_attempts": 1})


def send_get(stack, client, key):
    connection = stack.enter_context(open_connection(client, receive_buffer_size=32 << 10))
    connection.sendall(format_head(client, "GET", key))
    return connection


def count_stored_bytes(directory):
    total = 0
    for path in directory.rglob("*.group"):
        with contextlib.suppress(FileNotFoundError):
            total += 512 * path.stat().st_blocks
    return total


def test_paused_downloads_at_most_of_the_connection_limit_block_no_read(tmp_path):
    bodies = {"video": VIDEO[:4_000_000], "photo": VIDEO[:200_000]}
    with LocalCluster(tmp_path, *SMALL_GATEWAY) as cluster, contextlib.ExitStack() as stack:
        client = store_objects(cluster, bodies)
        responses = [receive_response(send_get(stack, client, "video")) for _ in range(900)]
        assert {response.status for response in responses} == {200}
        for key, body in bodies.items():
            assert read_object(client, "photos", key) == body
        assert all(response.read() == bodies["video"] for response in responses[::100])
        assert read_peak_mebibytes(cluster.list_nodes("gateway")[0]["pid"]) <= BUDGET_MIB


def test_downloads_that_start_together_leave_memory_for_each_other(tmp_path):
    with LocalCluster(tmp_path, *SMALL_GATEWAY) as cluster, contextlib.ExitStack() as stack:
        client = store_objects(cluster, {"video": VIDEO})
        storage_nodes = cluster.list_nodes("storage")
        # All downloads then plan their windows before any has been read.
        for node in storage_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        connections = [send_get(stack, client, "video") for _ in range(100)]
        time.sleep(0.1)
        for node in storage_nodes:
            os.kill(node["pid"], signal.SIGCONT)
        responses = [receive_response(connection) for connection in connections]
        assert {response.status for response in responses} == {200}
        for response in responses:
            assert response.read(1 << 20) == VIDEO[: 1 << 20]
        assert read_object(client, "photos", "video") == VIDEO


@pytest.mark.parametrize(
    ("node_count", "added_count", "removed_count", "concurrency", "pause_seconds"),
    [(10, 0, 4, 1, 0), (10, 0, 4, 1, 3), (7, 3, 3, 3, 3)],
)
def test_download_continues_after_its_storage_nodes_were_removed(
    tmp_path, node_count, added_count, removed_count, concurrency, pause_seconds
):
    with (
        LocalCluster(tmp_path, f"--storage-nodes={node_count}", *SMALL_GATEWAY) as cluster,
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(concurrency) as pool,
    ):
        body = 4 * VIDEO
        client = store_objects(cluster, {"video": body})
        nodes = cluster.list_nodes("storage")[:removed_count]
        for _ in range(added_count):
            command = [BINARY, "cluster", "add", "storage", f"--cluster={tmp_path}"]
            subprocess.run(command, check=True, timeout=60)
        response = receive_response(send_get(stack, client, "video"))

        def remove_node(node):
            cluster.run_admin("remove", node["name"], f"--cluster={tmp_path}").check_returncode()

        removals, received = [pool.submit(remove_node, node) for node in nodes], b""
        while not all(removal.done() for removal in removals):
            received += response.read(16 << 10)
            time.sleep(0.1)
        for removal in removals:
            removal.result()
        time.sleep(pause_seconds)
        assert received + response.read() == body


@pytest.mark.parametrize(
    ("size", "count", "is_suspended"),
    [
        (4_000_000, 12, False),
        (len(VIDEO), 2, False),
        (4_000_000, 12, True),
    ],
)
def test_download_outlasts_the_overwrite_of_its_object_and_the_grace(
    tmp_path, size, count, is_suspended
):
    """The cleanup runs on one of the two gateways, and each has half of the downloads."""
    arguments = (
        "--storage-args=--group-size=1MiB",
        "--gateway-args=--memory-budget=128MiB --download-grace=1s",
    )
    keys = [str(index) for index in range(count)]

    with LocalCluster(tmp_path, *arguments) as cluster, contextlib.ExitStack() as stack:
        if is_suspended:
            client = store_objects(cluster, {})
            for status in "Enabled", "Suspended":
                client.put_bucket_versioning(
                    Bucket="photos", VersioningConfiguration={"Status": status}
                )
        client = store_objects(cluster, dict.fromkeys(keys, VIDEO[:size]))
        downloaded_bytes = count_stored_bytes(tmp_path)
        client.put_object(Bucket="photos", Key="unread", Body=4 * VIDEO)
        clients = [client, create_client(cluster, 1)] * count
        responses = [
            receive_response(send_get(stack, reader, key))
            for reader, key in zip(clients, keys, strict=False)
        ]
        time.sleep(1)
        for key in [*keys, "unread"]:
            client.put_object(Bucket="photos", Key=key, Body=b"new")

        def is_unread_object_freed():
            nonlocal read_length
            for response in responses:
                assert response.read(1024) == VIDEO[read_length : read_length + 1024]
            read_length += 1024
            return count_stored_bytes(tmp_path) < downloaded_bytes + len(VIDEO)

        read_length = 0
        wait_until(is_unread_object_freed, 50)
        assert all(response.read() == VIDEO[read_length:size] for response in responses)
        wait_until(lambda: count_stored_bytes(tmp_path) < downloaded_bytes / 2, 50)


SHORT_GRACE = (
    "--storage-args=--group-size=1MiB",
    "--gateway-args=--memory-budget=128MiB --download-grace=1s",
)


def delete_and_wait_until_freed(cluster, client, keys):
    """Returns once an unread object that was deleted after `keys` has lost its bytes."""
    stored_bytes = count_stored_bytes(cluster.directory)
    client.put_object(Bucket="photos", Key="unread", Body=4 * VIDEO)
    for key in [*keys, "unread"]:
        client.delete_object(Bucket="photos", Key=key)
    wait_until(lambda: count_stored_bytes(cluster.directory) < stored_bytes + len(VIDEO), 50)


def test_short_downloads_beyond_the_memory_outlast_the_deletion_of_their_objects(tmp_path):
    body, keys = VIDEO[: 256 << 10], [str(index) for index in range(150)]
    with LocalCluster(tmp_path, *SHORT_GRACE) as cluster, contextlib.ExitStack() as stack:
        client = store_objects(cluster, dict.fromkeys(keys, body) | {"first": bytes(200_000)})
        # The sockets can hold one such body, so it follows another response.
        connections = [send_get(stack, client, "first") for _ in keys]
        for connection, key in zip(connections, keys, strict=True):
            connection.sendall(format_head(client, "GET", key, headers="Connection: close\r\n"))
        delete_and_wait_until_freed(cluster, create_client(cluster, 1), keys)
        streams = [connection.makefile("rb").read() for connection in connections]
        started = [stream for stream in streams if stream.count(b"HTTP/1.1 200") == 2]
        assert len(started) > len(keys) / 2
        assert sum(not stream.endswith(body) for stream in started) == 0


def test_download_outlasts_the_grace_on_a_gateway_that_shuts_down(tmp_path):
    with LocalCluster(tmp_path, *SHORT_GRACE) as cluster, contextlib.ExitStack() as stack:
        client = store_objects(cluster, {"video": VIDEO})
        response = receive_response(send_get(stack, client, "video"))
        stopping, other = cluster.list_nodes("gateway")
        os.kill(stopping["pid"], signal.SIGTERM)
        delete_and_wait_until_freed(cluster, create_client(cluster, 1), ["video"])
        nodes = {node["name"]: node for node in cluster.get_status()["nodes"]}
        assert response.read() == VIDEO
        assert nodes[stopping["name"]]["state"] == "stopping"
        assert nodes[other["name"]]["stop_risk"] == "no gateway would remain"
        wait_until(lambda: len(cluster.get_status()["nodes"]) == len(nodes) - 1, 30)


def test_downloads_beyond_the_memory_start_while_commits_are_slow(tmp_path):
    bodies = dict.fromkeys(map(str, range(16)), VIDEO[:3_000_000])
    with (
        LocalCluster(tmp_path, *SMALL_GATEWAY, "--shards=1", "--sync-latency-ms=1") as cluster,
        contextlib.ExitStack() as stack,
    ):
        client = store_objects(cluster, bodies)
        for node in cluster.list_nodes("index"):
            arguments = f"--node={node['rpc_address']}", "550"
            cluster.run_admin("set-sync-latency", *arguments).check_returncode()
        responses = [receive_response(send_get(stack, client, key)) for key in bodies]
        assert [response.status for response in responses] == [200] * len(bodies)
        assert all(response.read() == bodies["0"] for response in responses)


def test_paused_downloads_of_an_unsealed_object_block_no_read(tmp_path):
    with (
        extract_cluster("format-2.tar.gz", tmp_path) as directory,
        LocalCluster(directory, "--gateway-args=--memory-budget=128MiB") as cluster,
        contextlib.ExitStack() as stack,
    ):
        client, key = create_client(cluster), "erasure-coded"
        body = read_object(client, "photos", key)
        connections = [send_get(stack, client, key) for _ in range(150)]
        # The sockets can hold one such body, so each connection requests a second one.
        for connection in connections:
            connection.sendall(format_head(client, "GET", key, headers="Connection: close\r\n"))
        time.sleep(1)
        assert read_object(client, "photos", key) == body
        streams = [connection.makefile("rb").read() for connection in connections]
        assert {stream.count(body) for stream in streams} == {2}
