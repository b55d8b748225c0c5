"""Every role stays within its memory budget while slow disks and slow uploaders overload it."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from checked_cluster import CheckedCluster
from shard_load import open_connection, presign_puts, raise_file_limit, send_put_head

from benchmark.host import read_peak_mebibytes
from s3_clients import create_client

BUDGETS_MIB = {"gateway": 512, "storage": 256, "index": 800}
SLOW_UPLOADER_COUNT = 3000


def test_overload_with_thousands_of_slow_uploaders(tmp_path):
    raise_file_limit()
    arguments = [f"--{role}-args=--memory-budget={size}MiB" for role, size in BUDGETS_MIB.items()]
    with CheckedCluster(tmp_path, "--disk-bandwidth=20MB", *arguments) as cluster:
        clients = [create_client(cluster, index) for index in (0, 1)]
        clients[0].create_bucket(Bucket="photos")
        urls = itertools.cycle(presign_puts(clients, ["slow"]))
        with cluster.check_promises(duration_seconds=6), contextlib.ExitStack() as stack:
            connections = []
            for index, url in zip(range(SLOW_UPLOADER_COUNT), urls, strict=False):
                connections.append(stack.enter_context(open_connection(url)))
                send_put_head(connections[-1], url, 900_000 if index % 3 else 20_000_000, index)
                connections[-1].sendall(bytes(20_000))
            load = stack.enter_context(ThreadPoolExecutor(1)).submit(
                cluster.run_bench,
                "--connections=2000",
                "--threads=2",
                "--warmup-seconds=0",
                "--duration-seconds=4",
            )
            while not load.done():
                for connection in connections[::5]:
                    with contextlib.suppress(ConnectionError):
                        connection.sendall(bytes(100))
                time.sleep(0.5)
            summary = load.result()["put"]
            peaks_mib = {
                role: max(read_peak_mebibytes(node["pid"]) for node in cluster.list_nodes(role))
                for role in BUDGETS_MIB
            }
            print(summary, peaks_mib)
    assert summary["success_count"] > 0 and summary["refused_count"] > 0
    assert summary["error_count"] == summary["wrong_answer_count"] == 0
    assert all(peaks_mib[role] <= budget for role, budget in BUDGETS_MIB.items()), peaks_mib
