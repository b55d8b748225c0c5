"""Runs each S3 operation in a saturating closed loop, and prints a table.

Each cell is one new cluster: its rate, its p99 and the servers' CPU time per request.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from benchmark.load_generator import BUCKET, Report, measure_load
from benchmark.systems import PEERS, Setup, add_setup_arguments, create_setup, start_system

# The peers take this many times longer to write the objects that a load needs.
PEER_KEY_COUNT_DIVISOR = 20


@dataclass(frozen=True)
class Stream:
    """One `groupstore bench` process."""

    operation: str
    size: str = "4KiB"
    key_count: int = 20_000
    connection_count: int = 4000
    arguments: tuple[str, ...] = ()


SMALL_LIST = ("--list-size=10",)
LOADS = {
    "put-4KiB": [Stream("put")],
    "put-200KiB": [Stream("put", "200KiB", connection_count=1000)],
    "put-8MiB": [Stream("put", "8MiB", connection_count=64)],
    "form-200KiB": [Stream("put", "200KiB", connection_count=1000, arguments=("--form",))],
    "multipart-5MiB": [Stream("multipart", "5MiB", connection_count=128)],
    "get-4KiB": [Stream("get", key_count=200_000, connection_count=1000)],
    "get-200KiB": [Stream("get", "200KiB", connection_count=500)],
    "get-8MiB": [Stream("get", "8MiB", key_count=400, connection_count=64)],
    "head": [Stream("head", key_count=200_000, connection_count=1000)],
    "list-10": [Stream("list", connection_count=500, arguments=SMALL_LIST)],
    "list-1000": [Stream("list", connection_count=64)],
    "copy-4KiB": [Stream("copy")],
    "copy-200KiB": [Stream("copy", "200KiB", connection_count=1000)],
    "put-tagging": [Stream("put-tagging", key_count=200_000)],
    "get-tagging": [Stream("get-tagging", key_count=200_000, connection_count=1000)],
    # It ends early if the keys run out. Only the seconds before that count.
    "delete": [Stream("delete", key_count=1_000_000)],
    "mix": [
        Stream("get", "200KiB", key_count=5000, connection_count=400),
        Stream("list", key_count=5000, connection_count=100, arguments=SMALL_LIST),
        Stream("put", "200KiB", connection_count=100),
    ],
}


def list_arguments(stream: Stream, setup: Setup, options: argparse.Namespace) -> list[str]:
    divisor = PEER_KEY_COUNT_DIVISOR if setup.system in PEERS else 1
    return [
        f"--operation={stream.operation}",
        f"--size={stream.size}",
        f"--key-count={max(round(stream.key_count * options.scale / divisor), 1)}",
        f"--connections={max(round(stream.connection_count * options.scale), 1)}",
        f"--duration-seconds={options.seconds}",
        "--warmup-seconds=1",
        *stream.arguments,
    ]


def format_cell(stream: Stream, report: Report, has_cpu_time: bool) -> str:
    summary = report[stream.operation]
    rates = [second["per_second"] for second in report["by_second"]]
    full_rates = rates[: max(rates.index(0) - 1, 1)] if 0 in rates else rates
    cell = f"{sum(full_rates) / len(full_rates):,.0f}/s, p99 {summary['p99_ms']:,.0f} ms"
    if has_cpu_time:
        cell += f", {sum(report['cpu_us'].values()):,} us"
    for name in ("refused", "error", "wrong_answer"):
        if count := summary[f"{name}_count"]:
            cell += f", {name}_count={count}"
    return cell


def measure_cell(streams: list[Stream], setup: Setup, options: argparse.Namespace) -> str:
    """The CPU time per request is known only for a load of one stream."""
    with start_system(setup) as system, ThreadPoolExecutor(len(streams)) as pool:
        if setup.system not in PEERS:
            system.create_client().create_bucket(Bucket=BUCKET)

        def measure_stream(stream: Stream) -> str:
            report = measure_load(system, list_arguments(stream, setup, options))
            cell = format_cell(stream, report, has_cpu_time=len(streams) == 1)
            return cell if len(streams) == 1 else f"{stream.operation} {cell}"

        return "; ".join(pool.map(measure_stream, streams))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--systems", nargs="+", help="the columns: names of systems, or paths of binaries")
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--seconds", type=int, default=5, help="of each load")
    add("--scale", type=float, default=1, help="of the numbers of keys and connections")
    add_setup_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    names = options.systems or [options.system]
    setups = [create_setup(options).select_system(name) for name in names]
    print("| Load |", *(f"{name} |" for name in names))
    print("|---|" + "--:|" * len(setups))
    for name in options.loads:
        cells = [f"{measure_cell(LOADS[name], setup, options)} |" for setup in setups]
        print(f"| {name} |", *cells, flush=True)
