"""Measures background work under `groupstore bench`, on a new reference cluster.

reclaim: disk use over the live fragments. Pass --delete, and a warm-up that reaches steady state.
  A connection also waits for its DELETE, so use 1.5 times as many as for fresh PUTs.
repair: the rebuild of one killed storage node, for as long as it overlaps the measured load.
double: adds as many nodes of each role as there are, and waits until the shards have moved.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import contextlib
import dataclasses
import json
import math
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import BINARY, LocalCluster, Node, wait_until
from measure import Report, measure_run, warm_memory
from systems import RunningSystem, Setup, start_system

SAMPLE_SECONDS = 0.25


def print_values(**values: float) -> None:
    print(*(f"{name}={round(value, 2):g}" for name, value in values.items()), flush=True)


def print_report(report: Report) -> None:
    for name in ("put", "delete"):
        if summary := report.get(name):
            failures = ("refused_count", "error_count", "wrong_answer_count")
            print(name, end=" ")
            print_values(
                **{field: summary[field] for field in ("per_second", "p50_ms", "p99_ms")},
                failed_count=sum(summary[field] for field in failures),
            )
    print("p99_ms_by_second", *(round(second["p99_ms"]) for second in report["by_second"]))


def sum_allocated_bytes(nodes: Iterable[Node]) -> int:
    byte_count = 0
    for node in nodes:
        for path in Path(node["data_directory"]).iterdir():
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
    return byte_count


@dataclasses.dataclass
class Experiment:
    system: RunningSystem
    cluster: LocalCluster
    setup: Setup
    options: argparse.Namespace
    bench_arguments: list[str]
    pool: ThreadPoolExecutor

    def start_load(self, *arguments: str) -> Future[Report]:
        """Returns when the warm-up has ended."""
        warmup = f"--warmup-seconds={self.options.warmup_seconds}"
        load = self.pool.submit(measure_run, self.system, self.setup, [warmup, *arguments])
        time.sleep(self.options.warmup_seconds)
        return load

    def run_admin(self, *arguments: str) -> Any:
        result = self.cluster.run_admin(*arguments, f"--cluster={self.cluster.directory}")
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        return json.loads(result.stdout)

    def sum_event(self, event: str) -> float:
        return self.cluster.sum_metrics("storage")[f'groupstore_events_total{{event="{event}"}}']

    def has_lost_disk(self) -> bool:
        return any(disk["state"] == "lost" for disk in self.run_admin("show-map")["disks"].values())

    def measure_reclamation(self) -> Report:
        load, samples = self.start_load(*self.bench_arguments), []
        events = ("group_written_bytes", "compaction_copied_bytes", "packed_bytes")
        before = {event: self.sum_event(event) for event in events}
        while not load.done():
            samples.append(sum_allocated_bytes(self.cluster.list_nodes("storage")))
            time.sleep(SAMPLE_SECONDS)
        appended, copied, packed = (self.sum_event(event) - before[event] for event in events)
        live_bytes = self.run_admin("fsck", "--strict", "--json")["fragment_bytes"]
        print_values(
            live_gigabytes=live_bytes / 1e9,
            mean_disk_use=statistics.mean(samples) / live_bytes,
            max_disk_use=max(samples) / live_bytes,
            write_amplification=(appended + packed) / (appended - copied),
        )
        return load.result()

    def measure_repair(self) -> Report:
        self.cluster.run_bench(*self.options.other_load.split(), cpus=self.setup.client_cpus)
        victim = self.cluster.list_nodes("storage")[0]
        self.cluster.kill_nodes([victim])
        self.cluster.manifest["nodes"].remove(victim)
        wait_until(self.has_lost_disk)
        load = self.start_load(*self.bench_arguments)
        load_start = time.monotonic()
        wait_until(lambda: self.sum_event("rebuilt_fragments"))
        events = ("rebuilt_fragments", "rebuilt_bytes")
        start, before = time.monotonic(), {event: self.sum_event(event) for event in events}
        while self.has_lost_disk() and not load.done():
            time.sleep(SAMPLE_SECONDS)
        end = time.monotonic()
        fragment_count, byte_count = (self.sum_event(event) - before[event] for event in events)
        seconds = load.result()["by_second"][: math.ceil(end - load_start)]
        wait_until(lambda: not self.has_lost_disk())
        self.run_admin("fsck", "--strict", "--json")
        print_values(
            measured_seconds=end - start,
            fragments_per_second=fragment_count / (end - start),
            rebuilt_megabytes_per_second=byte_count / (end - start) / 1e6,
            worst_second_p99_ms=max(second["p99_ms"] for second in seconds),
        )
        return load.result()

    def add_node(self, role: str) -> Node:
        command = [BINARY, "cluster", "add", role, f"--cluster={self.cluster.directory}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.cluster.manifest = json.loads(self.cluster.manifest_file.read_text())
        return self.cluster.list_nodes(role)[-1]

    def measure_write_share(self, node: Node) -> float:
        """Returns the node's write rate over the mean of all storage nodes."""
        nodes = self.cluster.list_nodes("storage")
        node_before, total_before = sum_allocated_bytes([node]), sum_allocated_bytes(nodes)
        time.sleep(SAMPLE_SECONDS)
        node_bytes = sum_allocated_bytes([node]) - node_before
        return node_bytes * len(nodes) / (sum_allocated_bytes(nodes) - total_before)

    def are_replicas_balanced(self) -> bool:
        counts = Counter(node for group in self.run_admin("show-map")["groups"] for node in group)
        spread = max(counts.values()) - min(counts.values())
        return len(counts) == len(self.cluster.list_nodes("index")) and spread <= 1

    def measure_doubling(self) -> Report:
        load = self.start_load(*self.bench_arguments)
        counts, start = (
            Counter(node["role"] for node in self.cluster.list_nodes()),
            time.monotonic(),
        )
        first_node = self.add_node("storage")
        wait_until(lambda: self.measure_write_share(first_node) >= 0.9)
        seconds_to_share = time.monotonic() - start
        for role in ["index"] * counts["index"] + ["storage"] * (counts["storage"] - 1):
            self.add_node(role)
        gateways = [self.add_node("gateway") for _ in range(counts["gateway"])]
        manifest_file = self.cluster.directory / "new-gateways.json"
        endpoints = [f"http://{gateway['s3_address']}" for gateway in gateways]
        manifest_file.write_text(json.dumps(self.cluster.manifest | {"endpoints": endpoints}))
        system = dataclasses.replace(self.system, manifest_file=manifest_file)
        other_load = self.pool.submit(
            measure_run, system, self.setup, self.options.other_load.split()
        )
        while not self.are_replicas_balanced():
            time.sleep(SAMPLE_SECONDS)
        print_values(seconds_to_share=seconds_to_share, seconds_to_balance=time.monotonic() - start)
        if load.done():
            raise RuntimeError("the load ended before the shards moved; raise --duration-seconds")
        print_values(final_share=self.measure_write_share(first_node))
        print("new gateways:", end=" ")
        print_report(other_load.result())
        return load.result()


def main() -> None:
    experiments = {
        "reclaim": Experiment.measure_reclamation,
        "repair": Experiment.measure_repair,
        "double": Experiment.measure_doubling,
    }
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("experiment", choices=experiments)
    for name, default in dataclasses.asdict(Setup()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", default=default)
    parser.add_argument("--warm-gibibytes", type=int, default=16)
    parser.add_argument("--warmup-seconds", type=int, default=2)
    parser.add_argument(
        "--other-load",
        default="--rate=3000 --duration-seconds=6",
        help="bench arguments: the load before a repair, or that of the added gateways",
    )
    options, arguments = parser.parse_known_args()
    if options.experiment == "repair":
        options.cluster_arguments += " '--index-args=--down-timeout=2s --repair-delay=1s'"
    setup = Setup(**{name: getattr(options, name) for name in dataclasses.asdict(Setup())})
    with ThreadPoolExecutor() as pool, start_system(setup) as system:
        assert system.cluster, "only groupstore can be measured"
        warm_memory(options.warm_gibibytes)
        experiment = Experiment(system, system.cluster, setup, options, arguments, pool)
        report = experiments[options.experiment](experiment)
    print_report(report)
    print("cpu_us_per_put", report["cpu_us"])


if __name__ == "__main__":
    main()
