"""Measures background work under `groupstore bench`, on a new reference cluster.

reclaim: disk use over the live fragments. Pass --delete, and a warm-up that reaches steady state.
  A connection also waits for its DELETE, so use 1.5 times as many as for fresh PUTs.
repair: the rebuild of one killed storage node, for as long as it overlaps the measured load.
double: adds as many nodes of each role as there are, and waits until the shards have moved.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import dataclasses
import json
import math
import statistics
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from benchmark.host import measure_disk_bytes, warm_memory
from benchmark.load_generator import Report, measure_load, print_report, run_bench
from benchmark.output import format_fields
from benchmark.systems import RunningSystem, add_setup_arguments, create_setup, start_system
from local_cluster import LocalCluster, Node, wait_until

SAMPLE_SECONDS = 0.25


def print_values(**values: float) -> None:
    print(format_fields({name: round(value, 2) for name, value in values.items()}), flush=True)


def sum_allocated_bytes(nodes: Iterable[Node]) -> int:
    return measure_disk_bytes(node["data_directory"] for node in nodes)


@dataclasses.dataclass
class Experiment:
    system: RunningSystem
    cluster: LocalCluster
    options: argparse.Namespace
    pool: ThreadPoolExecutor

    def start_load(self) -> Future[Report]:
        """Returns when the warm-up has ended."""
        warmup = f"--warmup-seconds={self.options.warmup_seconds}"
        load = self.pool.submit(measure_load, self.system, [warmup, *self.options.bench_arguments])
        time.sleep(self.options.warmup_seconds)
        return load

    def run_admin(self, *arguments: str) -> Any:
        return json.loads(self.system.run_command("admin", *arguments))

    def sum_event(self, event: str) -> float:
        return self.cluster.sum_metrics("storage")[f'groupstore_events_total{{event="{event}"}}']

    def has_lost_disk(self) -> bool:
        return any(disk["state"] == "lost" for disk in self.run_admin("show-map")["disks"].values())

    def measure_reclamation(self) -> Report:
        load, samples = self.start_load(), []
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
        run_bench(self.system, self.options.other_load.split())
        victim = self.cluster.list_nodes("storage")[0]
        self.cluster.kill_nodes([victim])
        self.cluster.manifest["nodes"].remove(victim)
        wait_until(self.has_lost_disk)
        load = self.start_load()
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
        self.system.run_command("cluster", "add", role)
        self.cluster.manifest = self.system.read_manifest()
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
        load = self.start_load()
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
        scheme = "http" if self.system.setup.plaintext else "https"
        endpoints = [f"{scheme}://{gateway['s3_address']}" for gateway in gateways]
        manifest_file.write_text(json.dumps(self.cluster.manifest | {"endpoints": endpoints}))
        system = dataclasses.replace(self.system, manifest_file=manifest_file)
        other_load = self.pool.submit(measure_load, system, self.options.other_load.split())
        while not self.are_replicas_balanced():
            time.sleep(SAMPLE_SECONDS)
        print_values(seconds_to_share=seconds_to_share, seconds_to_balance=time.monotonic() - start)
        if load.done():
            raise RuntimeError("the load ended before the shards moved; raise --duration-seconds")
        print_values(final_share=self.measure_write_share(first_node))
        print("new gateways:")
        print_report(other_load.result())
        print("old gateways:")
        return load.result()


EXPERIMENTS = {
    "reclaim": Experiment.measure_reclamation,
    "repair": Experiment.measure_repair,
    "double": Experiment.measure_doubling,
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--warm-gibibytes", type=int, default=16)
    parser.add_argument("--warmup-seconds", type=int, default=2)
    parser.add_argument(
        "--other-load",
        default="--rate=3000 --duration-seconds=6",
        help="bench arguments: the load before a repair, or that of the added gateways",
    )
    add_setup_arguments(parser)
    parser.set_defaults(bench_arguments=[])


def run_subcommand(options: argparse.Namespace) -> None:
    setup = create_setup(options)
    if options.experiment == "repair":
        setup = setup.add_cluster_arguments("'--index-args=--down-timeout=2s --repair-delay=1s'")
    with ThreadPoolExecutor() as pool, start_system(setup) as system:
        experiment = Experiment(system, system.get_cluster(), options, pool)
        warm_memory(options.warm_gibibytes)
        print_report(EXPERIMENTS[options.experiment](experiment))
