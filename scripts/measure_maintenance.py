"""Measures reclamation or repair under `groupstore bench`, on a new reference cluster.

reclaim: disk use over the live fragments, in the second half of a run with --delete.
repair: the rebuild of one killed storage node, which starts with the measured load.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import contextlib
import dataclasses
import json
import statistics
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from local_cluster import LocalCluster, wait_until
from measure import Report, measure_run, warm_memory
from systems import Setup, start_system


def run_admin(cluster: LocalCluster, *arguments: str) -> Any:
    result = cluster.run_admin(*arguments, f"--cluster={cluster.directory}")
    if result.returncode != 0:
        raise RuntimeError(result.stderr)
    return json.loads(result.stdout)


def sum_event(cluster: LocalCluster, event: str) -> float:
    return cluster.sum_metrics("storage")[f'groupstore_events_total{{event="{event}"}}']


def sum_allocated_bytes(cluster: LocalCluster) -> int:
    byte_count = 0
    for path in cluster.directory.rglob("*.group"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count


def measure_reclamation(cluster: LocalCluster, load: Future[Report]) -> dict[str, float]:
    samples = []
    while not load.done():
        samples.append(sum_allocated_bytes(cluster))
        time.sleep(0.25)
    samples = samples[len(samples) // 2 :]
    copied_bytes = sum_event(cluster, "compaction_copied_bytes")
    written_bytes = sum_event(cluster, "group_written_bytes")
    live_bytes = run_admin(cluster, "fsck", "--strict", "--json")["fragment_bytes"]
    return {
        "live_gigabytes": live_bytes / 1e9,
        "mean_disk_use": statistics.mean(samples) / live_bytes,
        "max_disk_use": max(samples) / live_bytes,
        "write_amplification": written_bytes / (written_bytes - copied_bytes),
        "turnover_count": (written_bytes - copied_bytes) / live_bytes,
    }


def has_disk_in_state(cluster: LocalCluster, state: str) -> bool:
    return any(disk["state"] == state for disk in run_admin(cluster, "show-map")["disks"].values())


def measure_repair(cluster: LocalCluster, load: Future[Report]) -> dict[str, float]:
    start = time.monotonic()
    while has_disk_in_state(cluster, "lost"):
        time.sleep(0.2)
    seconds = time.monotonic() - start
    load.result()
    run_admin(cluster, "fsck", "--strict", "--json")
    return {
        "seconds": seconds,
        "fragments_per_second": sum_event(cluster, "rebuilt_fragments") / seconds,
        "rebuilt_megabytes_per_second": sum_event(cluster, "rebuilt_bytes") / seconds / 1e6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("experiment", choices=["reclaim", "repair"])
    for name, default in dataclasses.asdict(Setup()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", default=default)
    parser.add_argument("--warm-gibibytes", type=int, default=16)
    parser.add_argument("--preload-arguments", default="--rate=3000 --duration-seconds=6")
    options, arguments = parser.parse_known_args()
    options.cluster_arguments += " '--index-args=--down-timeout=2s --repair-delay=1s'"
    setup = Setup(**{name: getattr(options, name) for name in dataclasses.asdict(Setup())})
    with start_system(setup) as system, ThreadPoolExecutor() as pool:
        cluster, measure = system.cluster, measure_reclamation
        assert cluster, "only groupstore can be measured"
        warm_memory(options.warm_gibibytes)
        if options.experiment == "repair":
            measure = measure_repair
            preload = options.preload_arguments.split()
            print(f"p99_ms_before={measure_run(system, setup, preload)['put']['p99_ms']}")
            victim = cluster.list_nodes("storage")[0]
            cluster.kill_nodes([victim])
            cluster.manifest["nodes"].remove(victim)
            wait_until(lambda: has_disk_in_state(cluster, "lost"))
        load = pool.submit(measure_run, system, setup, arguments)
        print(*(f"{name}={value:.4g}" for name, value in measure(cluster, load).items()))
        report = load.result()
    fields = ("per_second", "p50_ms", "p99_ms", "refused_count", "error_count")
    print("put", *(f"{field}={report['put'][field]:g}" for field in fields), report["cpu_us"])
    print("p99_ms_by_second", *(round(second["p99_ms"]) for second in report["by_second"]))


if __name__ == "__main__":
    main()
