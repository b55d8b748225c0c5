"""Measures the single-host rows of docs/performance.md, for groupstore and its peers.

Prints one JSON line per run, which plot.py reads. Every run starts a new cluster.
Needs 32 cores, 100 GiB of free memory and micromamba.
"""

import argparse
import json
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

from measure import FAULTS, measure_run, warm_memory
from systems import PEERS, SYSTEMS, Setup, start_system

SEARCH_STEP = 1.25
SEARCH_PRECISION = 1.06
MAX_SEARCH_RUNS = 6
THUMBNAILS = "--size=4KiB"

Result = dict[str, Any]


@dataclass(frozen=True)
class GoodputRow:
    arguments: str
    # Where the search starts, per system.
    start_rates: dict[str, int]
    parent_directory: str = Setup.parent_directory


def create_rates(groupstore: int, minio: int, seaweedfs: int) -> dict[str, int]:
    return {"groupstore": groupstore, "minio": minio, "seaweedfs": seaweedfs}


GOODPUT_ROWS = {
    "photo": GoodputRow("", create_rates(15_000, 1400, 1800) | {"groupstore-syncdelay": 14_000}),
    "read-back": GoodputRow("--read-back", create_rates(9000, 1000, 1400)),
    "thumbnail": GoodputRow(THUMBNAILS, create_rates(73_000, 2000, 6000)),
    "log-normal": GoodputRow("--size-sigma=0.8", create_rates(10_000, 1200, 1400)),
    "signed": GoodputRow("--sign-payloads", create_rates(12_000, 1400, 1800)),
    "sequential": GoodputRow("--keys=sequential", {"groupstore": 14_000}),
    "zipf": GoodputRow("--keys=zipf", {"groupstore": 14_000}),
    "real-disk": GoodputRow("", create_rates(2500, 500, 1200), "/var/tmp"),
    "get": GoodputRow(
        "--operation=get --keys=zipf --key-count=10000", create_rates(22_000, 5000, 10_000)
    ),
}


def run_once(
    row: str, setup: Setup, arguments: str, rate: int = 0, fault: str | None = None
) -> Result:
    """Uses a closed loop if `rate` is 0. Later `arguments` override the defaults."""
    defaults = [
        "--duration-seconds=5",
        "--threads=12",
        f"--connections={min(max(rate // 10, 1000), 10_000)}",
    ]
    if rate:
        defaults.append(f"--rate={rate}")
    with start_system(setup) as system:
        report = measure_run(system, setup, defaults + arguments.split(), fault)
    summaries = [report[name] for name in ("put", "get", "list") if name in report]
    if any(summary["wrong_answer_count"] for summary in summaries):
        raise RuntimeError(f"{setup.system} gave a wrong answer: {summaries}")
    fields = ["per_second", "megabytes_per_second", "p50_ms", "p99_ms", "max_ms"]
    fields += ["refused_attempt_count", "refusal_p99_ms", "max_answer_ms"]
    result = {
        "row": row,
        "system": setup.system,
        "rate": rate,
        "meets_limit": all(summary["within_limit_fraction"] >= 0.99 for summary in summaries),
        "failed_count": sum(
            summary["refused_count"] + summary["error_count"] for summary in summaries
        ),
        "cpu_us": report["cpu_us"],
        **{field: round(summaries[0][field], 1) for field in fields},
        "goodput_by_second": [
            round(second["within_limit_per_second"]) for second in report["by_second"]
        ],
        "p99_ms_by_second": [round(second["p99_ms"]) for second in report["by_second"]],
    }
    print(json.dumps(result), flush=True)
    return result


def search_goodput(meets_limit: Callable[[int], bool], rate: int, precision: float) -> int:
    """Returns the highest tried rate that met the latency limit, or 0."""
    highest_met, lowest_missed = 0, 0
    for _ in range(MAX_SEARCH_RUNS):
        if meets_limit(rate):
            highest_met = rate
        else:
            lowest_missed = rate
        if not lowest_missed:
            rate = round(rate * SEARCH_STEP)
        elif not highest_met:
            rate = round(rate / SEARCH_STEP)
        elif lowest_missed > highest_met * precision:
            rate = round((highest_met * lowest_missed) ** 0.5)
        else:
            break
    return highest_met


def measure_goodput(name: str, setup: Setup) -> None:
    row = GOODPUT_ROWS[name]
    setup = replace(setup, parent_directory=row.parent_directory)
    if start_rate := row.start_rates.get(setup.system):
        precision = SEARCH_PRECISION if name == "photo" else SEARCH_PRECISION**2
        goodput = search_goodput(
            lambda rate: run_once(name, setup, row.arguments, rate)["meets_limit"],
            start_rate,
            precision,
        )
        print(json.dumps({"row": name, "system": setup.system, "goodput": goodput}), flush=True)


def measure_row(name: str, setup: Setup, photo_goodput: int, thumbnail_goodput: int) -> None:
    if name in GOODPUT_ROWS:
        measure_goodput(name, setup)
    elif name == "closed-loop":
        run_once("closed-loop-photo", setup, "")
        run_once("closed-loop-thumbnail", setup, THUMBNAILS)
    elif name == "latency" and setup.system in ("groupstore", "minio", "seaweedfs"):
        goodput = (
            GOODPUT_ROWS["photo"].start_rates[setup.system]
            if setup.system in PEERS
            else photo_goodput
        )
        for fraction in (0.05, 0.25, 0.5, 0.75):
            run_once(name, setup, "", round(goodput * fraction))
    elif name == "large" and setup.system in ("groupstore", "minio", "seaweedfs"):
        for operation in ("put", "get"):
            run_once(
                f"large-{operation}",
                setup,
                f"--operation={operation} --size=1GiB --connections=1 --key-count=1",
            )
    elif setup.system != "groupstore":
        return
    elif name == "list":
        run_once(
            name,
            setup,
            "--operation=list --size=64B --key-count=10000000 --connections=8000 "
            "--duration-seconds=20",
            50,
        )
    elif name == "spike":
        for label, size, goodput in (
            ("photo", "", photo_goodput),
            ("thumbnail", THUMBNAILS, thumbnail_goodput),
        ):
            arguments = f"{size} --duration-seconds=9 --connections=10000"
            peak = round(goodput * 0.8)
            run_once(f"spike-{label}", setup, f"{arguments} --spike-rate={peak}", peak // 3)
            run_once(
                f"overload-{label}",
                setup,
                f"{arguments} --spike-rate={3 * goodput} --retries=2",
                goodput // 2,
            )
    elif name == "faults":
        for fault in FAULTS:
            # With many shards, every index node leads some of them.
            shards = "--shards=1" if fault.startswith("follower") else ""
            run_once(
                fault,
                replace(setup, cluster_arguments=shards),
                "--duration-seconds=7 --connections=10000",
                round(photo_goodput * 0.7),
                fault,
            )


def main() -> None:
    rows = [*GOODPUT_ROWS, "closed-loop", "latency", "large", "list", "spike", "faults"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=rows, default=rows)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--warm-gibibytes", type=int, default=90)
    for name in ("photo", "thumbnail"):
        default = GOODPUT_ROWS[name].start_rates["groupstore"]
        parser.add_argument(
            f"--{name}-goodput",
            type=int,
            default=default,
            help="scales the latency, spike and fault rows",
        )
    options = parser.parse_args()
    warm_memory(options.warm_gibibytes)
    for name in options.rows:
        for system in options.systems:
            measure_row(name, Setup(system), options.photo_goodput, options.thumbnail_goodput)


if __name__ == "__main__":
    main()
