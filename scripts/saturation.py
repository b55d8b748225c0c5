"""Measures each S3 operation in a saturating closed loop, for time_operations.py."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from measure import Report, measure_run
from systems import PEERS, Setup, list_cpus, start_system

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


def list_arguments(stream: Stream, setup: Setup, seconds: int) -> list[str]:
    divisor = PEER_KEY_COUNT_DIVISOR if setup.system in PEERS else 1
    return [
        f"--operation={stream.operation}",
        f"--size={stream.size}",
        f"--key-count={stream.key_count // divisor}",
        f"--connections={stream.connection_count}",
        f"--threads={len(list_cpus(setup.client_cpus))}",
        f"--duration-seconds={seconds}",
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


def measure_load(streams: list[Stream], setup: Setup, seconds: int) -> str:
    """The CPU time per request is known only for a load of one stream."""
    with start_system(setup) as system, ThreadPoolExecutor(len(streams)) as pool:
        if setup.system not in PEERS:
            system.create_client().create_bucket(Bucket="bench")

        def measure_stream(stream: Stream) -> str:
            report = measure_run(system, setup, list_arguments(stream, setup, seconds))
            cell = format_cell(stream, report, has_cpu_time=len(streams) == 1)
            return cell if len(streams) == 1 else f"{stream.operation} {cell}"

        return "; ".join(pool.map(measure_stream, streams))


def print_saturation_table(setups: list[Setup], load_names: list[str], seconds: int) -> None:
    print("| Load |", *(f"{setup.system} |" for setup in setups))
    print("|---|" + "--:|" * len(setups))
    for name in load_names:
        cells = [f"{measure_load(LOADS[name], setup, seconds)} |" for setup in setups]
        print(f"| {name} |", *cells, flush=True)
