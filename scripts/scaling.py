"""Measures how throughput grows with the node count, on one host.

Disks are capped and index replicas are throttled, so that the nodes are the limit and the host's
CPU is not. Prints one line per cluster size.
"""

import argparse
import tempfile
from pathlib import Path

from local_cluster import LocalCluster

DISK_BYTES_PER_SECOND = 10_000_000
STORED_BYTES_PER_PHOTO = 200 * 1024 * 6 // 4
INDEX_ENTRIES_PER_NODE_SECOND = 3200
SHARD_REPLICA_COUNT = 32 * 3
BENCH_ARGUMENTS = ("--warmup-seconds=3", "--duration-seconds=6", "--threads=2")


def measure_storage(directory: Path, node_count: int) -> tuple[dict[str, float], float]:
    """Returns the PUT summary and the rate at which every node would be saturated."""
    arguments = [f"--storage-nodes={node_count}", "--sync-latency-ms=2..10"]
    arguments.append(f"--storage-args=--disk-bandwidth={DISK_BYTES_PER_SECOND}")
    with LocalCluster(directory, *arguments) as cluster:
        report = cluster.run_bench(*BENCH_ARGUMENTS, f"--connections={5 * node_count}")
    return report["put"], node_count * DISK_BYTES_PER_SECOND / STORED_BYTES_PER_PHOTO


def measure_index(directory: Path, node_count: int) -> tuple[dict[str, float], float]:
    """Divides each node's capacity among its replicas."""
    replica_rate = INDEX_ENTRIES_PER_NODE_SECOND * node_count // SHARD_REPLICA_COUNT
    arguments = [f"--index-nodes={node_count}", "--sync-latency-ms=2..10"]
    with LocalCluster(directory, *arguments) as cluster:
        for node in cluster.list_nodes("index"):
            throttle = [f"--node={node['rpc_address']}", f"--entries-per-second={replica_rate}"]
            cluster.run_admin("throttle", *throttle).check_returncode()
        workload = ["--size=64B", "--keys=sequential", f"--connections={160 * node_count}"]
        report = cluster.run_bench(*BENCH_ARGUMENTS, *workload)
    return report["put"], node_count * INDEX_ENTRIES_PER_NODE_SECOND / 3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["storage", "index"])
    parser.add_argument("node_counts", nargs="+", type=int)
    options = parser.parse_args()
    measure = measure_storage if options.role == "storage" else measure_index
    for node_count in options.node_counts:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            put, limit = measure(Path(directory), node_count)
        failed_count = put["refused_count"] + put["error_count"] + put["wrong_answer_count"]
        print(
            f"{options.role}_nodes={node_count} per_second={put['per_second']:.0f} "
            f"of_limit={put['per_second'] / limit:.1%} failed_count={failed_count}",
            flush=True,
        )


if __name__ == "__main__":
    main()
