"""Runs `groupstore bench` once against a new reference cluster, and prints one summary line.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import tempfile
from pathlib import Path

from local_cluster import LocalCluster

ROLES = ("gateway", "storage", "index")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--parent-directory", default="/dev/shm")
    parser.add_argument("--server-cpus", default="0-15")
    parser.add_argument("--client-cpus", default="16-23")
    parser.add_argument("--sync-latency-ms", default="2..10")
    options, bench_arguments = parser.parse_known_args()
    latency = f"--sync-latency-ms={options.sync_latency_ms}"
    bench_arguments.append("--warmup-seconds=0")
    with (
        tempfile.TemporaryDirectory(dir=options.parent_directory) as directory,
        LocalCluster(Path(directory), latency, cpus=options.server_cpus) as cluster,
    ):
        cluster.run_bench(*bench_arguments, "--duration-seconds=2", cpus=options.client_cpus)
        cpu_before = {role: cluster.sum_cpu_seconds(role) for role in ROLES}
        report = cluster.run_bench(*bench_arguments, cpus=options.client_cpus)
        put = report["put"]
        cpu_us = {
            role: round((cluster.sum_cpu_seconds(role) - before) * 1e6 / put["success_count"])
            for role, before in cpu_before.items()
        }
    for name in ("put", "get"):
        if summary := report[name]:
            fields = ("per_second", "p50_ms", "p99_ms", "within_limit_fraction")
            counts = ("refused_count", "error_count", "wrong_answer_count")
            print(name, *(f"{field}={summary[field]:g}" for field in fields + counts))
    print(f"cpu_us_per_put={sum(cpu_us.values())}", cpu_us)


if __name__ == "__main__":
    main()
