"""Searches for the goodput of several binaries and peers alternately, and prints their ratios.

Each SYSTEM is minio, seaweedfs, garage or the path of a groupstore binary, with an optional start
rate: `old/groupstore@5000 target/release/groupstore@7000 minio@800`. Every search gets a new
cluster and the flags of `goodput`. With --max-steps=1, the systems are compared at their start
rates. A goodput that ends with `+` is a lower bound: no rate missed.
"""

import argparse
import statistics
from dataclasses import dataclass, field

from benchmark import goodput
from benchmark.output import format_fields
from benchmark.systems import Setup, create_setup


@dataclass(frozen=True)
class Candidate:
    name: str
    setup: Setup
    start_rate: int
    results: list[goodput.Bounds] = field(default_factory=list)

    def compute_median(self) -> float:
        return statistics.median(bounds.highest_held for bounds in self.results)


def parse_candidate(text: str, options: argparse.Namespace) -> Candidate:
    name, separator, rate = text.rpartition("@")
    if not (separator and rate.isdigit()):
        name, rate = text, options.start_rate
    return Candidate(name, create_setup(options).select_system(name), int(rate))


def format_goodput(bounds: goodput.Bounds) -> str:
    return f"{bounds.highest_held}{'' if bounds.lowest_missed else '+'}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("systems", nargs="+", metavar="SYSTEM[@RATE]", help="the first is the base")
    parser.add_argument("--round-count", type=int, default=3)
    goodput.add_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    candidates = [parse_candidate(text, options) for text in options.systems]
    for round_number in range(1, options.round_count + 1):
        for candidate in candidates:
            labels = format_fields({"round": round_number, "system": candidate.name})
            print("search", labels, flush=True)
            bounds = goodput.measure_goodput(candidate.setup, candidate.start_rate, options)
            candidate.results.append(bounds)
            print("result", labels, f"goodput={format_goodput(bounds)}", flush=True)
    base_median = candidates[0].compute_median()
    for candidate in candidates:
        median = candidate.compute_median()
        fields = {
            "system": candidate.name,
            "goodputs": ",".join(map(format_goodput, candidate.results)),
            "median": round(median),
            "ratio": round(median / base_median, 2) if base_median else "none",
        }
        print("comparison", format_fields(fields))
