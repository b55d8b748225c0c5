"""Index nodes stay within the smallest memory budget while they fill up and a follower lags."""

import contextlib
import json
import random
import subprocess
from http.client import HTTPResponse
from urllib.parse import urlsplit

from checked_cluster import CheckedCluster, pause_nodes
from shard_load import open_connection, presign_puts, raise_file_limit

from benchmark.host import read_peak_mebibytes
from cluster_health import wait_until_healthy
from local_cluster import BINARY, LocalCluster, wait_until
from s3_clients import create_client

BUDGET_MIB = 384
CONNECTION_COUNT = 2000
# Stored in the object's row, so each wave of PUTs adds 14 MB to the log and the store.
HEADER_LENGTH = 7000


def send_waves(urls, wave_numbers):
    """Sends one PUT to every URL at once per wave. Returns the statuses."""
    statuses = []
    for wave_number in wave_numbers:
        generator = random.Random(wave_number)
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(open_connection(url)) for url in urls]
            for connection, url in zip(connections, map(urlsplit, urls), strict=True):
                value = generator.randbytes(HEADER_LENGTH // 2).hex()
                head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
                head += f"Content-Length: 0\r\nContent-Disposition: {value}\r\n\r\n"
                connection.sendall(head.encode())
            for connection in connections:
                with HTTPResponse(connection) as response:
                    response.begin()
                    statuses.append(response.status)
    return statuses


def test_overload_with_a_paused_follower_and_then_a_slow_one(tmp_path):
    raise_file_limit()
    with CheckedCluster(tmp_path, f"--index-args=--memory-budget={BUDGET_MIB}MiB") as cluster:
        clients = [create_client(cluster, index) for index in (0, 1)]
        clients[0].create_bucket(Bucket="photos")
        urls = presign_puts(clients, [f"key-{index}" for index in range(CONNECTION_COUNT // 2)])
        nodes = cluster.list_nodes("index")

        def set_sync_latency(node, latency_ms):
            arguments = "set-sync-latency", f"--node={node['rpc_address']}", latency_ms
            cluster.run_admin(*arguments).check_returncode()

        statuses = []
        with pause_nodes(nodes[:1]):
            for wave_number in range(200):
                statuses += send_waves(urls, [wave_number])
                if statuses.count(200) * HEADER_LENGTH > BUDGET_MIB << 20:
                    break
            else:
                raise AssertionError(f"only {statuses.count(200)} PUTs succeeded")
        set_sync_latency(nodes[0], "500")
        statuses += send_waves(urls, range(200, 204))
        for node in nodes:
            set_sync_latency(node, "3000")
        stalled_statuses = send_waves(urls, range(204, 206))
        for node in nodes:
            set_sync_latency(node, "2..10")

        def is_caught_up():
            groups = cluster.get_status()["groups"]
            return all(group["tolerated_failures"] and not group["lag_entries"] for group in groups)

        wait_until_healthy(cluster)
        wait_until(is_caught_up)
        peaks_mib = [read_peak_mebibytes(node["pid"]) for node in nodes]
    assert 503 in stalled_statuses
    assert set(statuses + stalled_statuses) == {200, 503}
    assert max(peaks_mib) <= BUDGET_MIB, peaks_mib


def test_saturating_load_of_small_objects(tmp_path):
    arguments = f"--index-args=--memory-budget={BUDGET_MIB}MiB", "--sync-latency-ms=2..10"
    with LocalCluster(tmp_path / "data", *arguments) as cluster:
        command = [BINARY, "bench", f"--cluster={cluster.manifest_file}", "--json", "--size=24"]
        command += ["--connections=8000", "--duration-seconds=10"]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
        peaks_mib = [read_peak_mebibytes(node["pid"]) for node in cluster.list_nodes("index")]
    assert report["put"]["per_second"] > 0
    assert max(peaks_mib) <= BUDGET_MIB, peaks_mib
