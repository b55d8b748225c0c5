"""Runs `groupstore bench` once against a new reference cluster, and prints one summary line.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster

ROLES = ("gateway", "storage", "index")
PUT_COUNT_METRIC = 'groupstore_stage_seconds_count{stage="gateway_index_commit"}'


def warm_memory(gibibytes: int) -> None:
    """Touches and frees memory, because a virtual machine's first touch of a page is slow."""
    block = bytes(1 << 20)

    def fill_file(path: Path) -> None:
        with path.open("wb") as file:
            file.writelines([block] * 1024)

    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        ThreadPoolExecutor(os.cpu_count()) as pool,
    ):
        paths = [Path(directory, str(index)) for index in range(gibibytes)]
        list(pool.map(fill_file, paths))
        list(pool.map(Path.unlink, paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--parent-directory", default="/dev/shm")
    parser.add_argument("--server-cpus", default="0-15")
    parser.add_argument("--client-cpus", default="16-23")
    parser.add_argument("--sync-latency-ms", default="2..10")
    parser.add_argument("--warm-gibibytes", type=int, default=16, help="at least the bytes written")
    options, bench_arguments = parser.parse_known_args()
    latency = f"--sync-latency-ms={options.sync_latency_ms}"
    with (
        tempfile.TemporaryDirectory(dir=options.parent_directory) as directory,
        LocalCluster(Path(directory), latency, cpus=options.server_cpus) as cluster,
    ):
        warm_memory(options.warm_gibibytes)
        cpu_before = {role: cluster.sum_cpu_seconds(role) for role in ROLES}
        report = cluster.run_bench(*bench_arguments, cpus=options.client_cpus)
        request_count = cluster.sum_metrics("gateway")[PUT_COUNT_METRIC]
        cpu_us = {
            role: round((cluster.sum_cpu_seconds(role) - before) * 1e6 / request_count)
            for role, before in cpu_before.items()
        }
    for name in ("put", "get", "list", "delete"):
        if summary := report.get(name):
            fields = ["per_second", "p50_ms", "p99_ms", "within_limit_fraction"]
            counts = ["refused_count", "error_count", "wrong_answer_count"]
            if summary["refused_attempt_count"]:
                counts += ["within_limit_per_second", "refusal_p99_ms", "max_answer_ms"]
            print(name, *(f"{field}={summary[field]:g}" for field in fields + counts))
    print("p99_ms_by_second", *(round(second["p99_ms"]) for second in report["by_second"]))
    print(f"cpu_us_per_put={sum(cpu_us.values())}", cpu_us)


if __name__ == "__main__":
    main()
