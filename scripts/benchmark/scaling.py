"""Measures how throughput grows with the node count, on one host.

Disks are capped and index replicas are throttled, so that the nodes are the limit and the host's
CPU is not. Prints one line per cluster size. Unrecognized arguments are passed to
`groupstore bench`.
"""

import argparse
from dataclasses import dataclass

from benchmark.load_generator import Report, run_bench
from benchmark.systems import Setup, add_setup_arguments, create_setup, start_system

DISK_BYTES_PER_SECOND = 10_000_000
STORED_BYTES_PER_PHOTO = 200 * 1024 * 6 // 4
INDEX_ENTRIES_PER_NODE_SECOND = 3200
SHARD_REPLICA_COUNT = 32 * 3
BENCH_ARGUMENTS = ("--warmup-seconds=3", "--duration-seconds=6", "--threads=2")


@dataclass(frozen=True)
class Result:
    put: Report
    # The rate at which every node would be saturated.
    max_rate: float


def measure_storage(setup: Setup, node_count: int, bench_arguments: list[str]) -> Result:
    bandwidth = f"--storage-args=--disk-bandwidth={DISK_BYTES_PER_SECOND}"
    setup = setup.add_cluster_arguments(f"--storage-nodes={node_count} {bandwidth}")
    with start_system(setup) as system:
        report = run_bench(system, [f"--connections={5 * node_count}", *bench_arguments])
    return Result(report["put"], node_count * DISK_BYTES_PER_SECOND / STORED_BYTES_PER_PHOTO)


def measure_index(setup: Setup, node_count: int, bench_arguments: list[str]) -> Result:
    """Divides each node's capacity among its replicas."""
    replica_rate = INDEX_ENTRIES_PER_NODE_SECOND * node_count // SHARD_REPLICA_COUNT
    with start_system(setup.add_cluster_arguments(f"--index-nodes={node_count}")) as system:
        cluster = system.get_cluster()
        for node in cluster.list_nodes("index"):
            throttle = [f"--node={node['rpc_address']}", f"--entries-per-second={replica_rate}"]
            cluster.run_admin("throttle", *throttle).check_returncode()
        workload = ["--size=64B", "--keys=sequential", f"--connections={160 * node_count}"]
        report = run_bench(system, [*workload, *bench_arguments])
    return Result(report["put"], node_count * INDEX_ENTRIES_PER_NODE_SECOND / 3)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("role", choices=["storage", "index"])
    parser.add_argument("node_counts", nargs="+", type=int)
    add_setup_arguments(parser)
    parser.set_defaults(bench_arguments=[])


def run_subcommand(options: argparse.Namespace) -> None:
    measure = measure_storage if options.role == "storage" else measure_index
    arguments = [*BENCH_ARGUMENTS, *options.bench_arguments]
    for node_count in options.node_counts:
        result = measure(create_setup(options), node_count, arguments)
        put = result.put
        failed_count = put["refused_count"] + put["error_count"] + put["wrong_answer_count"]
        print(
            f"{options.role}_nodes={node_count} per_second={put['per_second']:.0f} "
            f"of_limit={put['per_second'] / result.max_rate:.1%} failed_count={failed_count}",
            flush=True,
        )
