"""Runs `groupstore bench` once against a new reference cluster, and prints a summary.

Unrecognized arguments are passed to `groupstore bench`.
"""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import (
    BINARY,
    LocalCluster,
    is_running,
    pin_command,
    read_process_stat,
    wait_until,
)
from systems import RunningSystem, Setup, start_system

FAULTS = [
    f"{victim}:{action}"
    for victim in ("storage", "follower", "leader")
    for action in ("kill", "pause", "slow")
]
FAULT_SECOND = 1

Report = dict[str, Any]


def warm_memory(gibibytes: int) -> None:
    """Touches and frees memory, because a virtual machine's first touch of a page is slow."""
    block = bytes(1 << 20)

    def fill_file(path: Path) -> None:
        with path.open("wb") as file:
            file.writelines([block] * 1024)

    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        ThreadPoolExecutor(os.cpu_count()) as pool,
    ):
        paths = [Path(directory, str(index)) for index in range(gibibytes)]
        list(pool.map(fill_file, paths))
        list(pool.map(Path.unlink, paths))


def inject_fault(cluster: LocalCluster, fault: str) -> int:
    """Returns the PID of the victim. Leader and follower refer to the last shard."""
    victim, action = fault.split(":")
    node = cluster.list_nodes("storage")[0]
    if victim != "storage":
        status = subprocess.check_output(
            [BINARY, "status", "--json", f"--cluster={cluster.directory}"]
        )
        leader = json.loads(status)["groups"][-1]["leader"]
        node = next(
            node
            for node in cluster.list_nodes("index")
            if (node["name"] == leader) == (victim == "leader")
        )
    if action == "slow":
        cluster.run_admin(
            "set-sync-latency", f"--node={node['rpc_address']}", "200..1000"
        ).check_returncode()
    else:
        os.kill(node["pid"], signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    return int(node["pid"])


def read_peak_mebibytes(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


def sample_cpu_ticks(pids_by_role: dict[str, list[int]]) -> tuple[float, dict[str, int]]:
    def sum_ticks(pids: list[int]) -> int:
        stats = map(read_process_stat, filter(is_running, pids))
        return sum(int(stat[11]) + int(stat[12]) for stat in stats)

    return time.monotonic(), {role: sum_ticks(pids) for role, pids in pids_by_role.items()}


def measure_run(
    system: RunningSystem, setup: Setup, arguments: Sequence[str], fault: str | None = None
) -> Report:
    """Returns the benchmark's report, plus the CPU per request and each role's peak memory."""
    command = [BINARY, "bench", f"--cluster={system.manifest_file}", "--json", *arguments]
    samples, victim_pid, line = [], None, ""
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(
            pin_command(setup.client_cpus, command),
            env=os.environ | system.client_variables,
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
        ) as bench:
            for line in bench.stderr or ():
                if " p99 " in line:
                    samples.append(sample_cpu_ticks(system.pids_by_role | {"client": [bench.pid]}))
                    if fault and system.cluster and len(samples) == FAULT_SECOND:
                        victim_pid = inject_fault(system.cluster, fault)
        if victim_pid and is_running(victim_pid):
            os.kill(victim_pid, signal.SIGKILL)
            wait_until(lambda: not is_running(victim_pid))
        if output.tell() == 0:
            raise RuntimeError(f"groupstore bench failed: {line}")
        output.seek(0)
        report: Report = json.load(output)
    # The last line is printed after the load has ended.
    (start_time, start_ticks), (end_time, end_ticks) = samples[0], samples[-2]
    tick_count = (end_time - start_time) * os.sysconf("SC_CLK_TCK")
    rate = max(sum(second["per_second"] for second in report["by_second"]) / len(samples), 1)
    cores = {role: (end_ticks[role] - start_ticks[role]) / tick_count for role in end_ticks}
    report["client_cores"] = round(cores.pop("client"), 1)
    report["peak_mib"] = {
        role: max(map(read_peak_mebibytes, filter(is_running, pids)))
        for role, pids in system.pids_by_role.items()
    }
    report["cpu_us"] = {} if fault else {role: round(1e6 * cores[role] / rate) for role in cores}
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    for field in dataclasses.fields(Setup):
        action = "store_true" if field.default is False else "store"
        parser.add_argument(
            f"--{field.name.replace('_', '-')}", action=action, default=field.default
        )
    parser.add_argument("--warm-gibibytes", type=int, default=16, help="at least the bytes written")
    parser.add_argument("--fault", choices=FAULTS, help="injected in the second measured second")
    namespace, bench_arguments = parser.parse_known_args()
    options = vars(namespace)
    fault, warm_gibibytes = options.pop("fault"), options.pop("warm_gibibytes")
    setup = Setup(**options)
    with start_system(setup) as system:
        warm_memory(warm_gibibytes)
        report = measure_run(system, setup, bench_arguments, fault)
    for name in ("put", "get", "list", "delete"):
        if summary := report.get(name):
            fields = ["per_second", "p50_ms", "p99_ms", "within_limit_fraction"]
            fields += ["send_delay_p99_ms", "refused_count", "error_count", "wrong_answer_count"]
            if summary["refused_attempt_count"] or fault:
                fields += ["accepted_p99_ms", "refusal_p99_ms", "max_answer_ms"]
            print(name, *(f"{field}={summary[field]:g}" for field in fields))
    for name in ("p99_ms", "accepted_within_limit_per_second"):
        print(f"{name}_by_second", *(round(second[name]) for second in report["by_second"]))
    print(f"client_cores={report['client_cores']} peak_mib={report['peak_mib']}")
    print(f"cpu_us_per_put={sum(report['cpu_us'].values())}", report["cpu_us"])


if __name__ == "__main__":
    main()
