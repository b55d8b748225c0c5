"""Measures slow clients on one gateway, and a fast client with another access key beside them.

Each load runs on a new reference cluster, and prints one line.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from typing import Any

from local_cluster import BINARY, pin_command
from measure import read_peak_mebibytes, warm_memory
from systems import SYSTEMS, RunningSystem, Setup, start_system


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


def start_bench(
    system: RunningSystem, setup: Setup, target: dict[str, Any], arguments: list[str]
) -> subprocess.Popen[bytes]:
    variables = {
        "AWS_ACCESS_KEY_ID": target["access_key"],
        "AWS_SECRET_ACCESS_KEY": target["secret_key"],
    }
    command = [BINARY, "bench", "--json", f"--endpoints={target['endpoints'][0]}", *arguments]
    return subprocess.Popen(
        pin_command(setup.client_cpus, command),
        env=os.environ | system.client_variables | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )


def read_summary(bench: subprocess.Popen[bytes]) -> dict[str, Any]:
    report = json.loads(bench.communicate()[0])
    summary = report["get"] if "get" in report else report["put"]
    names = "success_count", "refused_count", "error_count", "wrong_answer_count", "p99_ms"
    return {name: summary[name] for name in (*names, "sample_error") if name in summary}


def create_key(system: RunningSystem) -> dict[str, Any]:
    """The peers have only their one key."""
    if system.cluster is None:
        return {}
    arguments = "create-key", "fast", "--admin", f"--cluster={system.cluster.directory}"
    key: dict[str, Any] = json.loads(system.cluster.run_admin(*arguments).stdout)
    return key


def measure_load(setup: Setup, name: str, options: argparse.Namespace) -> dict[str, Any]:
    load = LOADS[name]
    client_count = round(load.client_count * options.client_fraction)
    times = [f"--warmup-seconds={load.warmup_seconds}", f"--duration-seconds={options.seconds}"]
    with start_system(setup) as system:
        warm_memory(options.warm_gibibytes)
        target = json.loads(system.manifest_file.read_text())
        arguments = [f"--connections={client_count}", *load.arguments, *times]
        fast_target = target | create_key(system)
        with start_bench(system, setup, target, arguments) as slow:
            # The first generator creates the bucket.
            time.sleep(1)
            with start_bench(system, setup, fast_target, [*FAST_CLIENT_ARGUMENTS, *times]) as fast:
                summaries = {"clients": read_summary(slow), "fast_client": read_summary(fast)}
        metrics = system.cluster.sum_metrics("gateway") if system.cluster else {}
        summaries["reasons"] = {
            name: count for name, count in metrics.items() if "refusals_total" in name and count
        }
        pids = system.pids_by_role.get("gateway") or next(iter(system.pids_by_role.values()))
        peak_memory_mib = max(map(read_peak_mebibytes, pids))
    return {"load": name, "client_count": client_count, "peak_mib": peak_memory_mib} | summaries


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--client-fraction", type=float, default=1, help="scales the number of clients")
    add("--seconds", type=int, default=20)
    add("--system", choices=SYSTEMS, default=Setup.system, help="peers run without TLS")
    add("--server-binary", default=BINARY)
    add("--server-cpus", default=Setup.server_cpus)
    add("--client-cpus", default=Setup.client_cpus)
    add("--cluster-arguments", default="", help="more flags for `groupstore cluster up`")
    add("--warm-gibibytes", type=int, default=16)
    options = parser.parse_args()
    names = "system", "server_binary", "server_cpus", "client_cpus", "cluster_arguments"
    setup = Setup(**{name: getattr(options, name) for name in names}, uses_tls=True)
    for name in options.loads:
        print(json.dumps(measure_load(setup, name, options)), flush=True)


if __name__ == "__main__":
    main()
