"""Measures slow clients on one gateway, and a fast client with another access key beside them.

Each load runs on a new reference cluster, and prints one line.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from benchmark.host import read_peak_mebibytes, warm_memory
from benchmark.load_generator import run_bench
from benchmark.output import Fields
from benchmark.systems import RunningSystem, add_setup_arguments, create_setup, start_system


@dataclass(frozen=True)
class Load:
    client_count: int
    # Until every client has started and the first has finished.
    warmup_seconds: int
    arguments: tuple[str, ...]


LOADS = {
    "photos": Load(15_000, 5, ("--size=200KB", "--upload-rate=50KB")),
    "forms": Load(15_000, 5, ("--size=200KB", "--upload-rate=50KB", "--form")),
    "uploads": Load(2000, 12, ("--size=3MB", "--upload-rate=256KiB")),
    "downloads": Load(
        2000, 5, ("--operation=get", "--size=3MB", "--download-rate=64KiB", "--key-count=200")
    ),
    "flood": Load(3000, 3, ("--size=200KB", "--retries=2")),
}
FAST_CLIENT_ARGUMENTS = ("--rate=100", "--connections=100", "--threads=1")


def measure_clients(system: RunningSystem, arguments: list[str]) -> Fields:
    report = run_bench(system, arguments)
    summary = report["get"] if "get" in report else report["put"]
    names = "success_count", "refused_count", "error_count", "wrong_answer_count", "p99_ms"
    return {name: summary[name] for name in (*names, "sample_error") if name in summary}


def select_first_gateway(system: RunningSystem, key_name: str) -> RunningSystem:
    """Returns the system with one endpoint and a new access key. A peer keeps its only key."""
    manifest = system.read_manifest()
    manifest["endpoints"] = manifest["endpoints"][:1]
    if system.cluster:
        key = json.loads(system.run_command("admin", "create-key", key_name, "--admin"))
        manifest |= {name: key[name] for name in ("access_key", "secret_key")}
    manifest_file = system.manifest_file.with_name(f"{key_name}.json")
    manifest_file.write_text(json.dumps(manifest))
    return replace(system, manifest_file=manifest_file)


def measure_slow_load(name: str, options: argparse.Namespace) -> Fields:
    load = LOADS[name]
    client_count = round(load.client_count * options.client_fraction)
    times = [f"--warmup-seconds={load.warmup_seconds}", f"--duration-seconds={options.seconds}"]
    with ThreadPoolExecutor() as pool, start_system(create_setup(options)) as system:
        warm_memory(options.warm_gibibytes)
        slow_view, fast_view = (select_first_gateway(system, key) for key in ("slow", "fast"))
        arguments = [f"--connections={client_count}", *load.arguments, *times]
        slow_load = pool.submit(measure_clients, slow_view, arguments)
        # The first generator creates the bucket.
        time.sleep(1)
        fast_summary = measure_clients(fast_view, [*FAST_CLIENT_ARGUMENTS, *times])
        summaries = {"clients": slow_load.result(), "fast_client": fast_summary}
        metrics = system.cluster.sum_metrics("gateway") if system.cluster else {}
        summaries["reasons"] = {
            name: count for name, count in metrics.items() if "refusals_total" in name and count
        }
        pids = system.pids_by_role.get("gateway") or next(iter(system.pids_by_role.values()))
        peak_memory_mib = max(map(read_peak_mebibytes, pids))
    return {"load": name, "client_count": client_count, "peak_mib": peak_memory_mib} | summaries


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--client-fraction", type=float, default=1, help="scales the number of clients")
    add("--seconds", type=int, default=20)
    add("--warm-gibibytes", type=int, default=16)
    add_setup_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    for name in options.loads:
        print(json.dumps(measure_slow_load(name, options)), flush=True)
