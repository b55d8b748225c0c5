"""Keeps a cluster's logs, and summarizes the gateways' `slow request` lines by window."""

import re
import shutil
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from benchmark.load_generator import Report, Sample
from benchmark.output import Fields, format_fields
from local_cluster import LocalCluster

MILLISECONDS_BY_UNIT = {"s": 1000, "ms": 1}
# A part of the stage `append`.
DISK_SYNC = "slowest_disk_sync"
MAX_LISTED_VALUES = 4


@dataclass(frozen=True)
class SlowRequest:
    unix_time: float
    latency_ms: float
    # The slow requests that its gateway did not log since the previous line.
    suppressed_count: int
    operation: str | None
    shard_id: str | None
    slowest_disk_id: str | None
    milliseconds_by_stage: dict[str, float]

    def find_longest_stage(self) -> str:
        stages = self.milliseconds_by_stage
        return max(stages.keys() - {DISK_SYNC}, key=stages.__getitem__)


def parse_line(line: str) -> SlowRequest:
    def find_value(pattern: str) -> str | None:
        match = re.search(pattern, line)
        return match[1] if match else None

    latency = re.search(r"latency=([\d.]+)(m?s)\b", line)
    stages = re.findall(r"(\w+)_us: (\d+)", line)
    if not latency or not stages:
        raise ValueError(f"line={line!r} has no latency or no stage times")
    return SlowRequest(
        unix_time=datetime.fromisoformat(line.split()[0]).timestamp(),
        latency_ms=float(latency[1]) * MILLISECONDS_BY_UNIT[latency[2]],
        suppressed_count=int(find_value(r"suppressed_count=(\d+)") or 0),
        operation=find_value(r'operation="?(\w+)'),
        shard_id=find_value(r"shard_id: Some\(\D*(\d+)"),
        slowest_disk_id=find_value(r"slowest_disk_id: Some\((\d+)"),
        milliseconds_by_stage={name: int(value) / 1000 for name, value in stages},
    )


def copy_logs(cluster: LocalCluster, directory: Path) -> list[SlowRequest]:
    """Copies each node's log, and also writes the slow requests of all to `slow-requests.log`."""
    directory.mkdir(parents=True, exist_ok=True)
    lines = []
    for node in cluster.list_nodes():
        log_file = directory / f"{node['name']}.log"
        shutil.copyfile(node["log_file"], log_file)
        # The node may have been writing the last line.
        *complete_lines, _ = log_file.read_text(errors="replace").split("\n")
        lines += [line for line in complete_lines if ": slow request " in line]
    lines.sort()
    (directory / "slow-requests.log").write_text("".join(f"{line}\n" for line in lines))
    return list(map(parse_line, lines))


def count_values(values: Iterable[str | None]) -> dict[str, int]:
    return dict(Counter(filter(None, values)).most_common(MAX_LISTED_VALUES))


def describe_requests(requests: list[SlowRequest]) -> Fields:
    stage_maximums = {
        stage: round(max(request.milliseconds_by_stage[stage] for request in requests))
        for stage in requests[0].milliseconds_by_stage
    }
    return {
        "logged_count": len(requests),
        "suppressed_count": sum(request.suppressed_count for request in requests),
        "max_ms": round(max(request.latency_ms for request in requests)),
        "operations": count_values(request.operation for request in requests),
        "longest_stages": count_values(request.find_longest_stage() for request in requests),
        "max_stage_ms": {stage: maximum for stage, maximum in stage_maximums.items() if maximum},
        "shards": count_values(request.shard_id for request in requests),
        "disks": count_values(request.slowest_disk_id for request in requests),
    }


def print_digest(requests: list[SlowRequest], windows: list[Report], samples: list[Sample]) -> None:
    """Prints a line for each window in which a slow request ended."""
    for window, start, end in zip(windows, samples[:-1], samples[1:], strict=True):
        selected = [item for item in requests if start.unix_time <= item.unix_time < end.unix_time]
        if selected:
            seconds = f"{window['start_second']}-{window['end_second']}"
            first_time = datetime.fromtimestamp(selected[0].unix_time, UTC).strftime("%H:%M:%S")
            labels = {"seconds": seconds, "first_utc": first_time}
            print("slow_requests", format_fields(labels | describe_requests(selected)))
