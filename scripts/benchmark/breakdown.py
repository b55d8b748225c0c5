"""Runs the lifecycle load once, and prints where the time of the nodes and the requests went.

The stage times are those of the gateways' access log, and the nodes' times are the kernel's.
"""

import argparse
import contextlib
import json
import os
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmark import lifecycle
from benchmark.output import format_fields
from benchmark.systems import create_setup
from local_cluster import LocalCluster, read_process_stat

STAGES = ("admission", "receive", "append", "digest", "commit", "lookup", "read")
# A gateway writes its access log in the background.
LOG_FLUSH_SECONDS = 2

Request = dict[str, Any]


@dataclass(frozen=True)
class NodeSample:
    unix_time: float
    # Cumulative, by role and then by state.
    seconds: dict[str, dict[str, float]]


def read_process_seconds(pid: int) -> dict[str, float]:
    """`runnable` is the time that the process's current threads have waited for a core."""
    stat, ticks_per_second = read_process_stat(pid), os.sysconf("SC_CLK_TCK")
    runnable_nanoseconds = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            runnable_nanoseconds += int(path.read_text().split()[1])
    return {
        "user": int(stat[11]) / ticks_per_second,
        "kernel": int(stat[12]) / ticks_per_second,
        "runnable": runnable_nanoseconds / 1e9,
    }


def sample_nodes(cluster: LocalCluster) -> NodeSample:
    seconds = {}
    for role in ("gateway", "storage", "index"):
        nodes = [read_process_seconds(node["pid"]) for node in cluster.list_nodes(role)]
        seconds[role] = {state: sum(node[state] for node in nodes) for state in nodes[0]}
        metrics = cluster.sum_metrics(role).items()
        seconds[role]["sync"] = sum(
            value for name, value in metrics if name.startswith("groupstore_disk_sync_seconds_sum")
        )
    return NodeSample(time.time(), seconds)


def read_requests(log_file: Path) -> list[Request]:
    requests = [json.loads(line) for line in log_file.read_text().splitlines()]
    for request in requests:
        request["unix_time"] = datetime.fromisoformat(request["time"]).timestamp()
    return requests


def print_finish_times(phase: str, requests: list[Request]) -> None:
    """A disk or a shard has finished with the last request whose line names it."""
    start = min(request["unix_time"] - request["duration_us"] / 1e6 for request in requests)
    for field in ("slowest_disk_id", "shard_id"):
        ordered = sorted(requests, key=lambda request: request["unix_time"])
        end_by_id = {request.get(field): request["unix_time"] - start for request in ordered}
        end_by_id.pop(None, None)
        ends = sorted(end_by_id.values())
        seconds = {
            name: round(ends[(len(ends) * percent + 99) // 100 - 1], 3)
            for name, percent in (("half", 50), ("p90", 90), ("last", 100))
        }
        fields = {"phase": phase, "by": field, "count": len(ends), "seconds": seconds}
        print("finished", format_fields(fields | {"request_count": len(requests)}))


def print_stages(operation: str, requests: list[Request]) -> None:
    """Prints the mean stage times of the middle tenth of the requests, and of the slowest 1%."""
    ordered = sorted(requests, key=lambda request: request["duration_us"])
    count = len(ordered)
    for name, selected in (
        ("typical", ordered[count * 45 // 100 : count * 55 // 100 + 1]),
        ("slowest", ordered[count * 99 // 100 :]),
    ):
        milliseconds = {
            stage: round(fmean(request[f"{stage}_us"] for request in selected) / 1000, 1)
            for stage in ("duration", *STAGES, "slowest_disk_sync")
        }
        fields: dict[str, object] = {"operation": operation, "group": name, "count": len(selected)}
        fields["ms"] = {stage: value for stage, value in milliseconds.items() if value}
        for field in ("slowest_disk_id", "shard_id"):
            counts = Counter(request.get(field) for request in selected)
            del counts[None]
            fields[field] = dict(counts.most_common(2))
        fields["second_count"] = len({int(request["unix_time"]) for request in selected})
        print("stages", format_fields(fields))


def print_nodes(start: NodeSample, end: NodeSample) -> None:
    """Prints each role's seconds per second: the mean number of cores, threads or disks in use."""
    duration = end.unix_time - start.unix_time
    for role, seconds in end.seconds.items():
        rates = {
            state: round((value - start.seconds[role][state]) / duration, 2)
            for state, value in seconds.items()
        }
        print("nodes", format_fields({"role": role} | rates))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--rate", type=int, required=True, help="cycles per second")
    add("--warmup-seconds", type=int, default=5)
    add("--duration-seconds", type=int, default=60)
    lifecycle.add_load_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    setup, samples = create_setup(options), []
    with tempfile.TemporaryDirectory(dir=setup.parent_directory) as directory:
        log_file = Path(directory, "access.log")
        setup = setup.add_cluster_arguments(f"--gateway-args=--access-log={log_file}")
        with lifecycle.start_lifecycle(setup, options) as load:
            cluster = load.system.get_cluster()

            def sample_second(second: int) -> None:
                if second in (0, options.duration_seconds):
                    samples.append(sample_nodes(cluster))

            load.measure_rate(options.rate, observe_second=sample_second)
            time.sleep(LOG_FLUSH_SECONDS)
        requests = [request for request in read_requests(log_file) if request["status"] < 300]
    start, end = samples
    puts = [request for request in requests if request["operation"] == "PutObject"]
    puts.sort(key=lambda request: request["unix_time"])
    print_finish_times("preload", puts[: lifecycle.count_live_objects(options)])
    measured = [request for request in requests if request["unix_time"] >= start.unix_time]
    print_finish_times("cycles", measured)
    for operation in ("PutObject", "GetObject", "DeleteObject"):
        print_stages(operation, [item for item in measured if item["operation"] == operation])
    print_nodes(start, end)
