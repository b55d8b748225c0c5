"""Measures groupstore and its peers on one host.

The row `lifecycle` runs the load of lifecycle.py, and all others send plaintext requests.
Prints one JSON line per run. Every run starts a new cluster.
The defaults need 32 cores, 100 GiB of free memory and micromamba.
"""

import argparse
import contextlib
import json
import shlex
import sys
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import lifecycle
from measure import FAULTS, measure_run, warm_memory
from systems import PEERS, SYSTEMS, Setup, start_system

# Where the search for each system's lifecycle goodput starts.
LIFECYCLE_START_RATES = {"groupstore": 7000, "minio": 900, "seaweedfs": 1700}
SEARCH_STEP = 1.2
SEARCH_PRECISION = 1.05
MAX_SEARCH_RUNS = 8
THUMBNAILS = "--size=4KiB"
GET = "--operation=get --key-count=50000"
# A request that has waited 100 ms for a connection fails, so no backlog outlives the spike.
OVERLOAD_CLIENTS = "--retries=2 --max-send-delay-ms=100"
COUNT_FIELDS = ("success_count", "refused_count", "error_count", "wrong_answer_count")
SUMMARY_FIELDS = (
    *("per_second", "p50_ms", "p99_ms", "max_ms", "send_delay_p99_ms"),
    *("refused_attempt_count", "refusal_p99_ms", "accepted_p99_ms", "max_answer_ms"),
)
SERIES_FIELDS = (
    "per_second",
    "within_limit_per_second",
    "accepted_within_limit_per_second",
    "p99_ms",
)

Result = dict[str, Any]


@dataclass(frozen=True)
class GoodputRow:
    arguments: str
    # Where the search starts, for as many of `SYSTEMS` as are measured.
    start_rates: tuple[int, ...]
    parent_directory: str = Setup.parent_directory
    peer_arguments: str = ""

    def get_arguments(self, system: str) -> str:
        return f"{self.arguments} {self.peer_arguments if system in PEERS else ''}"


GOODPUT_ROWS = {
    "photo": GoodputRow("", (16_700, 1800, 2160, 3, 16_700)),
    "read-back": GoodputRow("--read-back", (12_000, 1000, 1600)),
    "thumbnail": GoodputRow(THUMBNAILS, (100_000, 2000, 6000)),
    "log-normal": GoodputRow("--size-sigma=0.8", (11_500, 1400, 1600)),
    "signed": GoodputRow("--sign-payloads", (13_500, 1650, 1850)),
    "sequential": GoodputRow("--keys=sequential", (16_000, 1800, 2000)),
    "zipf": GoodputRow("--keys=zipf", (14_600, 100, 500)),
    "real-disk": GoodputRow("", (4300, 500, 1200), "/var/tmp"),
    # The peers get fewer keys, because they take minutes to write 50,000.
    "get": GoodputRow(
        f"{GET} --keys=zipf", (40_000, 4000, 10_000), peer_arguments="--key-count=5000"
    ),
    "get-uniform": GoodputRow(GET, (30_000,)),
}


def run_once(
    row: str, setup: Setup, arguments: str, rate: int = 0, fault: str | None = None
) -> Result:
    """Uses a closed loop if `rate` is 0. Later `arguments` override the defaults."""
    defaults = [
        "--duration-seconds=5",
        "--threads=16",
        f"--connections={min(max(rate // 10, 1000), 10_000)}",
    ]
    if rate:
        defaults.append(f"--rate={rate}")
    with start_system(setup) as system:
        report = measure_run(system, setup, defaults + arguments.split(), fault)
    summaries = [report[name] for name in ("put", "get", "list") if name in report]
    counts = {name: sum(summary[name] for summary in summaries) for name in COUNT_FIELDS}
    if counts["wrong_answer_count"] and setup.system not in PEERS:
        raise RuntimeError(f"{setup.system} gave a wrong answer: {summaries}")
    result = {
        "row": row,
        "system": setup.system,
        "rate": rate,
        "meets_limit": all(summary["within_limit_fraction"] >= 0.99 for summary in summaries),
        **counts,
        "sample_error": summaries[0].get("sample_error"),
        **{name: report[name] for name in ("cpu_us", "client_cores", "peak_mib")},
        **{name: round(summaries[0][name], 1) for name in SUMMARY_FIELDS},
        "by_second": {
            name: [round(second[name]) for second in report["by_second"]] for name in SERIES_FIELDS
        },
    }
    print(json.dumps(result), flush=True)
    return result


def round_rate(rate: float) -> int:
    """Keeps three significant digits."""
    return round(float(f"{rate:.3g}"))


def search_goodput(
    meets_limit: Callable[[int], bool],
    rate: int,
    precision: float,
    max_run_count: int = MAX_SEARCH_RUNS,
) -> int:
    """Returns the highest tried rate that met the latency limit, or 0."""
    highest_met, lowest_missed = 0, 0
    for run_index in range(max_run_count):
        if meets_limit(rate):
            highest_met = rate
        else:
            lowest_missed = rate
        step = SEARCH_STEP ** max(run_index, 1)
        if not lowest_missed:
            rate = round_rate(rate * step)
        elif not highest_met:
            rate = round_rate(rate / step)
        else:
            rate = round_rate((highest_met * lowest_missed) ** 0.5)
        if rate in (highest_met, lowest_missed) or 0 < lowest_missed <= highest_met * precision:
            break
    return highest_met


@dataclass
class Comparison:
    """Each `measure_` method is one row. Later rows scale their load by the measured goodput."""

    rate_scale: float
    precision: float
    lifecycle_arguments: list[str]
    # By row and system.
    goodputs: dict[tuple[str, str], int] = field(default_factory=dict)

    def find_goodput(self, name: str, setup: Setup) -> int:
        """Searches at most once. Returns 0 for a system that the row does not measure."""
        row = GOODPUT_ROWS[name]
        start_rate = dict(zip(SYSTEMS, row.start_rates, strict=False)).get(setup.system)
        if start_rate and (name, setup.system) not in self.goodputs:
            setup = replace(setup, parent_directory=row.parent_directory)
            arguments = row.get_arguments(setup.system)
            goodput = search_goodput(
                lambda rate: run_once(name, setup, arguments, rate)["meets_limit"],
                max(round(start_rate * self.rate_scale), 1),
                SEARCH_PRECISION if name == "photo" else self.precision,
            )
            self.goodputs[name, setup.system] = goodput
            print(json.dumps({"row": name, "system": setup.system, "goodput": goodput}), flush=True)
        return self.goodputs.get((name, setup.system), 0)

    def measure_lifecycle(self, setup: Setup) -> None:
        """Judges a rate by latency alone, because not every peer reclaims space in time."""
        labels = {"row": "lifecycle", "system": setup.system}

        def meets_limit(rate: int) -> bool:
            arguments = [f"--rate={rate}", f"--system={setup.system}", *self.lifecycle_arguments]
            arguments += [
                f"--server-cpus={setup.server_cpus}",
                f"--client-cpus={setup.client_cpus}",
            ]
            with contextlib.redirect_stdout(sys.stderr):
                summary = lifecycle.run_lifecycle(*lifecycle.parse_options(arguments))
            print(json.dumps(labels | summary), flush=True)
            return summary["miss_percent"] <= 1 and not summary["wrong_answers"]

        start_rate = round(LIFECYCLE_START_RATES[setup.system] * self.rate_scale)
        goodput = search_goodput(meets_limit, start_rate, self.precision)
        print(json.dumps(labels | {"goodput": goodput}), flush=True)

    def measure_repeats(self, setup: Setup) -> None:
        """Lowers the rate from the goodput, at most twice, until three runs of three hold it."""
        for name in ("photo", "thumbnail"):
            arguments = GOODPUT_ROWS[name].arguments
            for step_count in range(3):
                rate = round_rate(self.find_goodput(name, setup) * (1 - 0.04 * step_count))
                runs = [run_once(f"repeat-{name}", setup, arguments, rate) for _ in range(3)]
                if all(run["meets_limit"] for run in runs):
                    break

    def measure_closed_loop(self, setup: Setup) -> None:
        run_once("closed-loop-photo", setup, "")
        run_once("closed-loop-thumbnail", setup, THUMBNAILS)

    def measure_latency(self, setup: Setup) -> None:
        for name, fractions in (("photo", (0.05, 0.25, 0.5, 0.75)), ("get", (0.5,))):
            for fraction in fractions:
                if rate := round(self.find_goodput(name, setup) * fraction):
                    arguments = GOODPUT_ROWS[name].get_arguments(setup.system)
                    run_once(f"latency-{name}", setup, arguments, rate)

    def measure_large_object(self, setup: Setup) -> None:
        """The second size shows whether the gateway's memory depends on the size."""
        for size in ("1GiB",) if setup.system in PEERS else ("1GiB", "4GiB"):
            for operation in ("put", "get"):
                arguments = f"--operation={operation} --size={size} --connections=1 --key-count=1"
                run_once(f"large-{operation}-{size}", setup, f"{arguments} --warmup-seconds=0")

    def measure_list(self, setup: Setup) -> None:
        arguments = "--operation=list --size=64B --key-count=10000000 --connections=4000"
        run_once("list", setup, f"{arguments} --duration-seconds=20", 50)

    def measure_spikes(self, setup: Setup) -> None:
        for name in ("photo", "thumbnail"):
            goodput = self.find_goodput(name, setup)
            arguments = f"{GOODPUT_ROWS[name].arguments} --duration-seconds=9 --connections=10000"
            peak = round(goodput * 0.8)
            run_once(f"spike-{name}", setup, f"{arguments} --spike-rate={peak}", peak // 3)
            arguments += f" --spike-rate={3 * goodput} {OVERLOAD_CLIENTS}"
            run_once(f"overload-{name}", setup, arguments, goodput // 2)

    def measure_faults(self, setup: Setup) -> None:
        rate = round(self.find_goodput("photo", setup) * 0.7)
        for fault in FAULTS:
            # With many shards, every index node leads some of them.
            shards = "--shards=1" if fault.startswith("follower") else ""
            arguments = "--duration-seconds=7 --connections=10000"
            run_once(fault, replace(setup, cluster_arguments=shards), arguments, rate, fault)


# Each row's method, and the systems that it measures.
OTHER_ROWS = {
    "lifecycle": (Comparison.measure_lifecycle, tuple(LIFECYCLE_START_RATES)),
    "repeat": (Comparison.measure_repeats, ("groupstore",)),
    "closed-loop": (Comparison.measure_closed_loop, ("groupstore", *PEERS)),
    "latency": (Comparison.measure_latency, ("groupstore", "minio", "seaweedfs")),
    "large": (Comparison.measure_large_object, ("groupstore", "minio", "seaweedfs")),
    "list": (Comparison.measure_list, ("groupstore",)),
    "spike": (Comparison.measure_spikes, ("groupstore",)),
    "faults": (Comparison.measure_faults, ("groupstore",)),
}


def main() -> None:
    rows = [*GOODPUT_ROWS, *OTHER_ROWS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=rows, default=rows)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--server-cpus", default=Setup.server_cpus)
    parser.add_argument("--client-cpus", default=Setup.client_cpus)
    parser.add_argument("--rate-scale", type=float, default=1, help="of each search's first rate")
    parser.add_argument(
        "--precision",
        type=float,
        default=SEARCH_PRECISION**2,
        help="the ratio of missed to met rate that ends a search, except in the photo row",
    )
    parser.add_argument("--warm-gibibytes", type=int, default=90)
    parser.add_argument("--resume", type=Path, help="earlier output, whose goodputs are reused")
    parser.add_argument(
        "--lifecycle-arguments", type=shlex.split, default=[], help="more flags for lifecycle.py"
    )
    options = parser.parse_args()
    comparison = Comparison(options.rate_scale, options.precision, options.lifecycle_arguments)
    for line in options.resume.read_text().splitlines() if options.resume else ():
        if "goodput" in (result := json.loads(line)):
            comparison.goodputs[result["row"], result["system"]] = result["goodput"]
    warm_memory(options.warm_gibibytes)
    for name in options.rows:
        for system in options.systems:
            setup = Setup(system, server_cpus=options.server_cpus, client_cpus=options.client_cpus)
            if name in GOODPUT_ROWS:
                comparison.find_goodput(name, setup)
            elif system in OTHER_ROWS[name][1]:
                OTHER_ROWS[name][0](comparison, setup)


if __name__ == "__main__":
    main()
