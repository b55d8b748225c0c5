"""Offers a multiple of the goodput, and prints the share of the goodput that is still served.

Each row runs the lifecycle load on a new cluster: at half of --goodput, then overloaded, then at
half again. Its last line starts with `row=`. Unrecognized arguments are passed to
`groupstore bench`.
"""

import argparse
from dataclasses import dataclass

from benchmark.lifecycle import add_load_arguments, list_overload_arguments, start_lifecycle
from benchmark.lifecycle_report import describe_overload
from benchmark.output import format_fields
from benchmark.systems import create_setup


@dataclass(frozen=True)
class Row:
    goodput_multiple: float
    # Without them, clients retry twice and number their attempts, as SDKs do.
    bench_arguments: tuple[str, ...] = ()


ROWS = {
    "1.15x": Row(1.15),
    "1.5x": Row(1.5),
    "3x-no-retries": Row(3, ("--retries=0",)),
    "3x": Row(3),
    "3x-unmarked": Row(3, ("--unmarked-retries",)),
    "3x-expect": Row(3, ("--expect-continue",)),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--goodput", type=int, required=True, help="cycles per second")
    add("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    add("--overload-seconds", type=int, default=60)
    add("--margin-seconds", type=int, default=5, help="measured before and after the overload")
    add("--warmup-seconds", type=int, default=2)
    add_load_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    options.duration_seconds = options.overload_seconds + 2 * options.margin_seconds
    for name in options.rows:
        rate = round(ROWS[name].goodput_multiple * options.goodput)
        arguments = list_overload_arguments(rate, options.overload_seconds)
        with start_lifecycle(create_setup(options), options) as lifecycle:
            base_rate = max(options.goodput // 2, 1)
            run = lifecycle.measure_rate(base_rate, *arguments, *ROWS[name].bench_arguments)
        put = run.report["spike"]["put"]
        shares = {
            "row": name,
            "within_limit_percent": round(100 * put["within_limit_per_second"] / options.goodput),
            "served_percent": round(100 * put["per_second"] / options.goodput),
            "refused_attempt_count": put["refused_attempt_count"],
        }
        print(format_fields(shares | describe_overload(run.report)), flush=True)
