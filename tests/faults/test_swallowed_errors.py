"""A PUT loses its index insert or its reply under load, and is retried through another gateway."""

import contextlib
import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checked_cluster import CheckedCluster, pause_nodes

from local_cluster import wait_until
from s3_clients import create_client, list_keys, read_object, send_raw_request


def count_nodes_storing(nodes, pattern):
    def contains_pattern(path):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            return pattern.encode() in path.read_bytes()

    return sum(
        any(map(contains_pattern, Path(node["data_directory"]).rglob("*"))) for node in nodes
    )


def count_nodes_by_blob(nodes, key):
    """Bodies are encrypted, but each record's head has its key, followed by its blob ID."""
    pattern = re.escape(bytes([len(key)]) + key.encode()) + b"(.{16})"
    node_counts = Counter()
    for node in nodes:
        blob_ids = set()
        for path in Path(node["data_directory"]).glob("*.group"):
            with contextlib.suppress(FileNotFoundError):
                blob_ids.update(re.findall(pattern, path.read_bytes(), re.DOTALL))
        node_counts.update(blob_ids)
    return node_counts


def test_lost_insert_and_lost_reply(tmp_path):
    initial, uninserted, unanswered, newer = (os.urandom(16).hex() for _ in range(4))
    with (
        CheckedCluster(tmp_path, "--shards=1") as cluster,
        cluster.check_promises(duration_seconds=9),
    ):
        client = create_client(cluster, gateway_index=1, retries={"total_max_attempts": 10})
        client.create_bucket(Bucket="photos")
        index_nodes = cluster.list_nodes("index")

        def put_version(version, gateway_index):
            """`version` is the body, the request ID, and part of the index entry."""
            headers = {"Idempotency-Key": version, "x-amz-meta-version": version}
            path, body = "/photos/photo", version.encode()
            return send_raw_request(cluster, "PUT", path, body, headers, gateway_index)[0]

        def put_and_read(version, gateway_index=1):
            wait_until(lambda: put_version(version, gateway_index) == 200)
            return read_object(client, "photos", "photo").decode()

        # The data is synced, and the insert is lost with the socket buffers of the index nodes.
        assert put_and_read(initial, gateway_index=0) == initial
        earlier_blob_ids = set(count_nodes_by_blob(cluster.list_nodes("storage"), "photo"))
        with pause_nodes(index_nodes):
            assert put_version(uninserted, gateway_index=0) == 503
            node_counts = count_nodes_by_blob(cluster.list_nodes("storage"), "photo")
            (blob_id,) = set(node_counts) - earlier_blob_ids
            assert node_counts[blob_id] >= 3
            with cluster.crash_nodes(index_nodes):
                assert count_nodes_storing(index_nodes, uninserted) == 0
        cluster.wait_until_ready()
        assert put_and_read(initial, gateway_index=0) == initial
        assert put_and_read(uninserted) == uninserted

        # The followers have the entry, and the leader crashes before the throttle lets it reply.
        leader, followers = cluster.find_replicas()
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as faults:
            with cluster.throttle_first_shard(followers, "--added-latency-ms=700"):
                pool.submit(put_version, unanswered, gateway_index=0)
                wait_until(lambda: count_nodes_storing(followers, unanswered) == 2)
                faults.enter_context(pause_nodes(cluster.list_nodes("gateway")[:1]))
                faults.enter_context(cluster.crash_nodes([leader]))
            wait_until(lambda: read_object(client, "photos", "photo").decode() == unanswered)
            assert put_and_read(newer) == newer
            assert put_and_read(unanswered) == newer
        cluster.wait_until_ready()
        assert put_and_read(unanswered, gateway_index=0) == newer
        client.delete_object(Bucket="photos", Key="photo")
        wait_until(lambda: put_version(unanswered, gateway_index=0) == 200)
        assert list_keys(client, "photos") == []
