"""Fills the disks of a local cluster with as many groups as a year of writes leaves.

The cluster in DIRECTORY is created or reopened, written to through S3, and stopped. Its groups are
64 KiB instead of 1 GiB, and every record is referenced, so `fsck` passes afterward. 27,000 groups
take about 2 GB per disk.

With --time-restarts, it then times the shutdown and the start of one storage node.
"""

import argparse
import os
import shlex
import signal
import time
import urllib.request
from pathlib import Path

from local_cluster import LocalCluster, Node, is_running, wait_until

# A record of this object fills one group. More connections would put several into one.
LOAD = ("--bucket=aged", "--size=62KiB", "--connections=6", "--threads=1", "--warmup-seconds=0")
ROUND_SECONDS = 2


def count_groups(node: Node) -> int:
    return sum(name.endswith(".group") for name in os.listdir(node["data_directory"]))


def add_groups(cluster: LocalCluster, group_count: int) -> None:
    """Writes until the storage nodes have `group_count` groups on average."""
    nodes = cluster.list_nodes("storage")
    while (mean_count := sum(map(count_groups, nodes)) // len(nodes)) < group_count:
        print(f"groups_per_disk={mean_count}", flush=True)
        report = cluster.run_bench(*LOAD, f"--duration-seconds={ROUND_SECONDS}")
        if report["put"]["success_count"] == 0:
            raise RuntimeError(f"no PUT succeeded: {report['put'].get('sample_error')}")


def is_ready(node: Node) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{node['metrics_address']}/readyz", timeout=5).close()
    except OSError:
        return False
    return True


def time_restart(cluster: LocalCluster, node: Node) -> None:
    marker = Path(node["data_directory"], "shutdown")
    marker.unlink(missing_ok=True)
    signalled_at = time.monotonic()
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(node["pid"]))
    stopped_at = time.monotonic()
    has_marker = marker.exists()
    cluster.restart_node(node)
    wait_until(lambda: is_ready(node))
    print(
        f"group_count={count_groups(node)} shutdown_seconds={stopped_at - signalled_at:.2f}",
        f"has_shutdown_marker={has_marker} start_seconds={time.monotonic() - stopped_at:.2f}",
    )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("directory", type=Path)
    add("--groups-per-disk", type=int, default=27_000)
    add("--time-restarts", type=int, default=0, metavar="COUNT")
    add("--cluster-arguments", default="", help="more flags for `groupstore cluster up`")


def run_subcommand(options: argparse.Namespace) -> None:
    arguments = shlex.split(options.cluster_arguments)
    with LocalCluster(
        options.directory, "--storage-args=--group-size=64KiB", *arguments
    ) as cluster:
        add_groups(cluster, options.groups_per_disk)
        for _ in range(options.time_restarts):
            time_restart(cluster, cluster.list_nodes("storage")[0])
