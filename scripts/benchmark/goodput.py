"""Searches for the highest rate of the lifecycle load that holds, and prints `goodput=N` last.

All steps run on one cluster and one set of live objects. The rate rises by --step until it misses,
or falls until it holds, and is then bisected. A rate holds if, in every window, 99% of each
operation succeeds within 100 ms. Disk use is printed but not judged, because it lags behind a step
and not every peer reclaims space in time. Confirm the result with `lifecycle`.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import math
from collections.abc import Callable
from dataclasses import dataclass

from benchmark.lifecycle import add_load_arguments, count_connections, start_lifecycle
from benchmark.load_generator import start_generator
from benchmark.systems import Setup, create_setup


@dataclass(frozen=True)
class Bounds:
    # 0 if no rate held.
    highest_held: int
    # None if no rate missed, so that the goodput may be higher.
    lowest_missed: int | None


def round_rate(rate: float) -> int:
    """Keeps three significant digits."""
    return max(round(float(f"{rate:.3g}")), 1)


def search_rates(
    is_held: Callable[[int], bool], rate: int, step: float, precision: float, max_step_count: int
) -> Bounds:
    highest_held, lowest_missed = 0, None
    for _ in range(max_step_count):
        if is_held(rate):
            highest_held = rate
        else:
            lowest_missed = rate
        if lowest_missed is None:
            rate = round_rate(rate * step)
        elif not highest_held:
            rate = round_rate(rate / step)
        elif lowest_missed <= highest_held * precision:
            break
        else:
            rate = round_rate(math.sqrt(highest_held * lowest_missed))
        if rate in (highest_held, lowest_missed):
            break
    return Bounds(highest_held, lowest_missed)


def measure_goodput(setup: Setup, start_rate: int, options: argparse.Namespace) -> Bounds:
    """Prints the results of each step."""
    with (
        start_lifecycle(setup, options) as lifecycle,
        start_generator(
            lifecycle.system, lifecycle.list_bench_arguments("--steps-from-stdin")
        ) as generator,
    ):

        def is_held(rate: int) -> bool:
            generator.start_step(rate, options.connections or count_connections(rate))
            return lifecycle.follow_run(generator, rate).meets_latency_limit()

        return search_rates(is_held, start_rate, options.step, options.precision, options.max_steps)


def parse_ratio(text: str) -> float:
    if not 1 < (ratio := float(text)) < math.inf:
        raise argparse.ArgumentTypeError(f"ratio={text} must be greater than 1")
    return ratio


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--start-rate", type=int, default=5000, help="cycles per second")
    add("--step", type=parse_ratio, default=1.1, help="the ratio of one rate to the previous")
    add("--precision", type=parse_ratio, default=1.05, help="the ratio of missed to held that ends")
    add("--max-steps", type=int, default=8)
    add("--step-seconds", dest="duration_seconds", metavar="SECONDS", type=int, default=20)
    add("--warmup-seconds", type=int, default=3, help="of each step")
    add("--connections", type=int, help="default: a fifth of each step's rate, at least 500")
    add_load_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    bounds = measure_goodput(create_setup(options), options.start_rate, options)
    print(f"lowest_missed={bounds.lowest_missed or 'none'}")
    print(f"goodput={bounds.highest_held}")
