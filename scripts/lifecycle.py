"""Runs the lifecycle load on a new reference cluster, and reports each window.

A cycle is one PUT over HTTPS, its read-back through another gateway after up to 900 ms, and the
DELETE of a uniformly chosen object. The last line is the summary. Unrecognized arguments are passed
to `groupstore bench`, and override the defaults: try --size-sigma=0.8, --sign-payloads,
--keys=sequential or --connection-per-request.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from event_counter import count_events, measure_delays_ms
from local_cluster import BINARY, is_running, pin_command, read_process_stat
from measure import warm_memory
from systems import PEERS, SYSTEMS, RunningSystem, Setup, list_cpus, start_system

BUCKET = "bench"
OPERATIONS = ("put", "get", "delete")
MAX_DISK_RATIO = 1.4
MIN_ERASURE_CODED_SIZE = 64 << 10
# A request that has waited 100 ms for a connection fails, so no backlog outlives the overload.
OVERLOAD_CLIENTS = ("--retries=2", "--max-send-delay-ms=100")

Window = dict[str, Any]


@dataclass(frozen=True)
class Load:
    size: int
    live_object_count: int


LOADS = {"photo": Load(200 << 10, 60_000), "small": Load(8 << 10, 400_000)}


@dataclass(frozen=True)
class Sample:
    """The system's cumulative CPU time and its current size, at the end of a window."""

    time: float
    cpu_seconds_by_role: dict[str, float]
    # Of the role's largest process.
    resident_mib_by_role: dict[str, int]
    steal_ticks: int
    total_ticks: int
    disk_bytes: int


def measure_disk_bytes(system: RunningSystem) -> int:
    # `du` reports the files that vanish while it runs, and still prints its total.
    command = ["du", "-sc", "--block-size=1", *map(str, system.storage_directories)]
    usage = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    return int(usage.split()[-2])


def take_sample(system: RunningSystem, setup: Setup, client_pid: int) -> Sample:
    now, cpu_seconds, resident_mib = time.monotonic(), {}, {}
    for role, pids in (system.pids_by_role | {"client": [client_pid]}).items():
        # A client that has just exited still has its CPU time, until it is waited for.
        stats = [read_process_stat(pid) for pid in pids if role == "client" or is_running(pid)]
        tick_count = sum(int(stat[11]) + int(stat[12]) for stat in stats)
        cpu_seconds[role] = tick_count / os.sysconf("SC_CLK_TCK")
        page_count = max((int(stat[21]) for stat in stats), default=0)
        resident_mib[role] = page_count * os.sysconf("SC_PAGE_SIZE") >> 20
    names = {f"cpu{number}" for number in list_cpus(setup.server_cpus)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(field) for field in row[1:9]] for row in rows if row[0] in names]
    return Sample(
        now,
        cpu_seconds,
        resident_mib,
        steal_ticks=sum(row[7] for row in ticks),
        total_ticks=sum(map(sum, ticks)),
        disk_bytes=measure_disk_bytes(system),
    )


def list_bench_arguments(options: argparse.Namespace) -> list[str]:
    load = LOADS[options.load]
    # Each client has two connections, which many systems' `ulimit -n` limits to 20,000.
    connection_count = min(max(options.overload_rate or options.rate // 5, 500), 9000)
    arguments = [
        f"--rate={options.rate}",
        f"--size={load.size}",
        f"--warmup-seconds={options.warmup_seconds}",
        f"--duration-seconds={options.duration_seconds}",
        f"--window-seconds={options.window_seconds}",
        f"--connections={connection_count}",
        f"--threads={len(list_cpus(options.client_cpus))}",
        *("--preload", "--read-back", "--read-back-delay-ms=900"),
    ]
    if options.zipf:
        arguments += ["--keys=zipf", f"--key-count={options.live_objects}"]
    else:
        arguments += ["--delete=uniform", f"--live-objects={options.live_objects}"]
    if options.overload_rate:
        arguments += [f"--spike-rate={options.overload_rate}", *OVERLOAD_CLIENTS]
        arguments.append(f"--spike-seconds={options.overload_seconds}")
    return arguments


def run_bench(
    system: RunningSystem, setup: Setup, options: argparse.Namespace, arguments: list[str]
) -> tuple[Window, list[Sample]]:
    """Returns the report, and a sample at the start of the measurement and after each window."""
    command = [options.bench_binary, "bench", f"--cluster={system.manifest_file}", "--json"]
    samples, second_count, line = [], 0, ""
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(
            pin_command(setup.client_cpus, command + arguments),
            env=os.environ | system.client_variables | {"RUST_BACKTRACE": "0"},
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
        ) as bench:
            try:
                for line in bench.stderr or ():
                    is_progress = " p99 " in line
                    second_count += is_progress
                    is_window_end = is_progress and (
                        second_count % options.window_seconds == 0
                        or second_count == options.duration_seconds
                    )
                    if line.startswith("measuring") or is_window_end:
                        samples.append(take_sample(system, setup, bench.pid))
                    if options.verbose or not is_progress:
                        print(line, end="", file=sys.stderr)
            except BaseException:
                bench.kill()
                raise
        if output.tell() == 0:
            raise RuntimeError(f"groupstore bench failed: {line}")
        output.seek(0)
        return json.load(output), samples


def describe_window(
    window: Window, start: Sample, end: Sample, options: argparse.Namespace
) -> Window:
    summaries = {name: window[name] for name in OPERATIONS if name in window}
    cores = {
        role: (seconds - start.cpu_seconds_by_role[role]) / (end.time - start.time)
        for role, seconds in end.cpu_seconds_by_role.items()
    }
    client_cores, rate = cores.pop("client"), window["put"]["per_second"]
    size = LOADS[options.load].size
    is_erasure_coded = options.system == "minio" or (
        options.system not in PEERS and size >= MIN_ERASURE_CODED_SIZE
    )
    live_bytes = window.get("live_bytes", options.live_objects * size)
    steal_fraction = (end.steal_ticks - start.steal_ticks) / (end.total_ticks - start.total_ticks)
    return {
        "seconds": f"{window['start_second']}-{window['end_second']}",
        "cycles_per_second": round(rate),
        "p50_ms": round(window["put"]["p50_ms"], 1),
        "p99_ms": {name: round(summary["p99_ms"]) for name, summary in summaries.items()},
        "miss_percent": round(
            100 * max(1 - summary["within_limit_fraction"] for summary in summaries.values()), 2
        ),
        "cpu_us": {role: round(1e6 * count / max(rate, 1)) for role, count in cores.items()},
        "server_cores": round(sum(cores.values()), 1),
        "client_cores": round(client_cores, 1),
        "resident_mib": {role: end.resident_mib_by_role[role] for role in cores},
        "disk_ratio": round(end.disk_bytes / (live_bytes * (1.5 if is_erasure_coded else 3)), 2),
        "steal_percent": round(100 * steal_fraction, 1),
    }


def describe_overload(report: Window) -> Window:
    spike = report["spike"]
    put, get = spike["put"], spike["get"]
    later_seconds = enumerate(report["by_second"][spike["end_second"] :], 1)
    return {
        "within_limit_per_second": round(put["within_limit_per_second"]),
        "successes_per_second": round(put["per_second"]),
        "final_success_count": put["success_count"],
        "final_refusal_count": put["refused_count"],
        "error_count": put["error_count"],
        "refusal_p99_ms": round(put["refusal_p99_ms"]),
        "max_answer_ms": round(put["max_answer_ms"]),
        "send_delay_p99_ms": round(put["send_delay_p99_ms"]),
        "read_back_max_ms": round(get["max_ms"]),
        "read_back_failure_count": get["refused_count"] + get["error_count"],
        "recovery_seconds": max(
            (number for number, second in later_seconds if second["within_limit_fraction"] < 0.99),
            default=0,
        ),
    }


def format_fields(fields: Window) -> str:
    def format_value(value: object) -> object:
        if isinstance(value, dict):
            return ",".join(f"{key}:{item}" for key, item in value.items())
        return value

    return " ".join(f"{name}={format_value(value)}" for name, value in fields.items())


def print_results(report: Window, samples: list[Sample], options: argparse.Namespace) -> Window:
    """Returns the summary."""
    windows = [
        describe_window(window, start, end, options)
        for window, start, end in zip(report["windows"], samples[:-1], samples[1:], strict=True)
    ]
    for window in windows:
        print(format_fields(window))
    if "spike" in report:
        print("overload", format_fields(describe_overload(report)))
    summaries = {name: report[name] for name in OPERATIONS if name in report}
    for name, summary in summaries.items():
        if "sample_error" in summary:
            print(f"{name} failed {summary['error_count']} times: {summary['sample_error']!r}")
    total = describe_window(report, samples[0], samples[-1], options)
    wrong_count = sum(summary["wrong_answer_count"] for summary in summaries.values())
    disk_ratio = max(window["disk_ratio"] for window in windows)
    meets_limit = all(window["meets_latency_limit"] for window in report["windows"])
    # `miss_percent`, `p99_ms` and `disk_ratio` are those of the worst window and operation.
    fields = {
        "held": "yes" if meets_limit and disk_ratio <= MAX_DISK_RATIO and not wrong_count else "no",
        "rate": options.rate,
        "cycles_per_second": total["cycles_per_second"],
        "p50_ms": total["p50_ms"],
        "p99_ms": max(max(window["p99_ms"].values()) for window in windows),
        "miss_percent": max(window["miss_percent"] for window in windows),
        "wrong_answers": wrong_count,
        "disk_ratio": disk_ratio,
        "steal_percent": total["steal_percent"],
        **{f"{role}_us": cpu_us for role, cpu_us in total["cpu_us"].items()},
        "client_cores": total["client_cores"],
        "cpu_us_per_cycle": sum(total["cpu_us"].values()),
    }
    print("summary", format_fields(fields), flush=True)
    return fields


def parse_options(arguments: list[str] | None = None) -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("--rate", type=int, required=True, help="cycles per second")
    add("--load", choices=LOADS, default="photo", help="200 KiB or 8 KiB objects")
    add("--live-objects", type=int, help="default: 60,000 photos or 400,000 small objects")
    add("--zipf", action="store_true", help="overwrite Zipf keys instead of deleting")
    add("--warmup-seconds", type=int, default=30)
    add("--duration-seconds", type=int, default=120)
    add("--window-seconds", type=int, default=30)
    add("--overload-rate", type=int, help="offered in the middle of the run, with two retries")
    add("--overload-seconds", type=int, default=60)
    add("--system", choices=SYSTEMS, default=Setup.system, help="peers run without TLS")
    add("--server-binary", default=BINARY)
    add("--bench-binary", default=BINARY)
    add("--plaintext", action="store_true", help="no HTTPS and no internal TLS")
    add("--parent-directory", default=Setup.parent_directory, help="of the cluster's data")
    add("--cluster-directory", default="", help="reopen and keep this cluster, such as an aged one")
    add("--versioning", action="store_true", help="enable it, and delete each object's version")
    add("--events", action="store_true", help="send each PUT and DELETE to a local webhook")
    add("--server-cpus", default=Setup.server_cpus)
    add("--client-cpus", default=Setup.client_cpus)
    add("--sync-latency-ms", default=Setup.sync_latency_ms)
    add("--cluster-arguments", default="", help="more flags for `groupstore cluster up`")
    add("--warm-gibibytes", type=int, help="default: three times the live objects, plus 4")
    add("--verbose", action="store_true", help="print every second")
    options, bench_arguments = parser.parse_known_args(arguments)
    load = LOADS[options.load]
    options.live_objects = options.live_objects or load.live_object_count
    if options.warm_gibibytes is None:
        options.warm_gibibytes = (3 * options.live_objects * load.size >> 30) + 4
    return options, bench_arguments


def configure_bucket(system: RunningSystem, options: argparse.Namespace) -> None:
    client = system.create_client()
    if BUCKET not in [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]:
        client.create_bucket(Bucket=BUCKET)
    if options.versioning:
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})


def run_lifecycle(options: argparse.Namespace, bench_arguments: list[str]) -> Window:
    """Prints the results, and returns the summary."""
    fields = {name: value for name, value in vars(options).items() if name in asdict(Setup())}
    fields["cluster_arguments"] = f"--storage-args=--group-size=256MiB {options.cluster_arguments}"
    setup = Setup(**fields, uses_tls=not options.plaintext)
    with start_system(setup) as system, contextlib.ExitStack() as stack:
        print(f"cluster: {system.manifest_file}", file=sys.stderr)
        initial_bytes = measure_disk_bytes(system) if options.cluster_directory else 0
        if options.versioning or options.events:
            configure_bucket(system, options)
        event_counts = stack.enter_context(count_events(system, BUCKET)) if options.events else []
        warm_memory(options.warm_gibibytes)
        arguments = list_bench_arguments(options) + bench_arguments
        report, samples = run_bench(system, setup, options, arguments)
        if options.events:
            counts = {"event_count": sum(event_counts), "delivery_count": len(event_counts)}
            print("events", format_fields(counts | {"delay_ms": measure_delays_ms(system)}))
    samples = [replace(sample, disk_bytes=sample.disk_bytes - initial_bytes) for sample in samples]
    return print_results(report, samples, options)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    sys.exit(1 if run_lifecycle(*parse_options())["wrong_answers"] else 0)


if __name__ == "__main__":
    main()
