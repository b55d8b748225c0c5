"""Runs `groupstore bench` against a system, and samples the system's resource use meanwhile."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from benchmark import host
from benchmark.output import format_fields
from benchmark.systems import RunningSystem
from local_cluster import is_running, pin_command

# The default of `groupstore bench`.
BUCKET = "bench"
SUMMARY_FIELDS = (
    *("per_second", "p50_ms", "p99_ms", "within_limit_fraction", "send_delay_p99_ms"),
    *("max_answer_ms", "refused_count", "error_count", "wrong_answer_count"),
)

# The JSON that `groupstore bench` prints, or a part of it.
Report = dict[str, Any]
# Called with 0 at the start of the measurement, and then with the number of each finished second.
SecondHandler = Callable[[int], None]


@dataclass(frozen=True)
class Sample:
    """Cumulative CPU time and current memory. The generator has the role `client`."""

    monotonic_time: float
    unix_time: float
    cpu_seconds_by_pid: dict[int, float]
    pids_by_role: dict[str, list[int]]
    # Of the role's largest process.
    resident_mib_by_role: dict[str, int]
    # Of the servers' CPUs.
    ticks: host.CpuTicks


def compute_cores(start: Sample, end: Sample) -> dict[str, float]:
    """Returns the mean number of cores that each role's surviving processes used."""
    return {
        role: sum(end.cpu_seconds_by_pid[pid] - start.cpu_seconds_by_pid[pid] for pid in pids)
        / (end.monotonic_time - start.monotonic_time)
        for role, pids in end.pids_by_role.items()
    }


@dataclass(frozen=True)
class LoadGenerator:
    system: RunningSystem
    process: subprocess.Popen[str]

    def start_step(self, rate: int, connection_count: int) -> None:
        """Needs `--steps-from-stdin`."""
        print(rate, connection_count, file=self.process.stdin, flush=True)

    def read_report(
        self, handle_second: SecondHandler | None = None, is_verbose: bool = False
    ) -> Report:
        """Waits for the end of one run. `is_verbose` also prints the generator's progress."""
        second, message = 0, ""
        for line in self.process.stdout or ():
            if line.startswith("{"):
                report: Report = json.loads(line)
                return report
            is_progress = " p99 " in line
            second += is_progress
            if handle_second and (is_progress or line.startswith("measuring")):
                handle_second(second)
            if is_verbose:
                print(line, end="", file=sys.stderr)
            if not is_progress:
                message += line
        raise RuntimeError(f"groupstore bench printed no report: {message}")

    def take_sample(self) -> Sample:
        pids_by_role = {
            role: list(filter(is_running, pids)) for role, pids in self.system.pids_by_role.items()
        }
        # A generator that has just exited still has its CPU time, until it is waited for.
        pids_by_role["client"] = [self.process.pid]
        return Sample(
            time.monotonic(),
            time.time(),
            {pid: host.read_cpu_seconds(pid) for pids in pids_by_role.values() for pid in pids},
            pids_by_role,
            {
                role: max(map(host.read_resident_mebibytes, pids), default=0)
                for role, pids in pids_by_role.items()
            },
            host.read_cpu_ticks(self.system.setup.server_cpus),
        )


@contextlib.contextmanager
def start_generator(system: RunningSystem, arguments: Sequence[str]) -> Iterator[LoadGenerator]:
    """If a flag is repeated in `arguments`, the last value counts."""
    setup = system.setup
    command = [setup.bench_binary, "bench", f"--cluster={system.manifest_file}", "--json"]
    command += [f"--threads={len(host.list_cpus(setup.client_cpus))}", *arguments]
    with subprocess.Popen(
        pin_command(setup.client_cpus, command),
        env=os.environ | system.client_variables | {"RUST_BACKTRACE": "0"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            yield LoadGenerator(system, process)
        except BaseException:
            process.kill()
            raise


def run_bench(system: RunningSystem, arguments: Sequence[str]) -> Report:
    with start_generator(system, arguments) as generator:
        return generator.read_report()


def measure_load(
    system: RunningSystem, arguments: Sequence[str], handle_second: SecondHandler | None = None
) -> Report:
    """Returns the generator's report, plus the CPU per request and each role's peak memory."""
    samples = []
    with start_generator(system, arguments) as generator:

        def sample_second(second: int) -> None:
            samples.append(generator.take_sample())
            if handle_second:
                handle_second(second)

        report = generator.read_report(sample_second)
    # The last sample is taken after the load has ended, so it is used only if it is the second.
    second_count = max(len(samples) - 2, 1)
    cores = compute_cores(samples[0], samples[second_count])
    rate = sum(second["per_second"] for second in report["by_second"][:second_count]) / second_count
    report["client_cores"] = round(cores.pop("client"), 1)
    report["cpu_us"] = {role: round(1e6 * count / max(rate, 1)) for role, count in cores.items()}
    report["peak_mib"] = {
        role: max(map(host.read_peak_mebibytes, filter(is_running, pids)))
        for role, pids in system.pids_by_role.items()
    }
    return report


def print_report(report: Report) -> None:
    """Prints a result of `measure_load`."""
    for name, summary in report.items():
        if name != "spike" and isinstance(summary, dict) and "p99_ms" in summary:
            fields = {field: round(summary[field], 4) for field in SUMMARY_FIELDS}
            print(name, format_fields(fields))
    for name in ("p99_ms", "accepted_within_limit_per_second"):
        print(f"{name}_by_second", *(round(second[name]) for second in report["by_second"]))
    resources = {name: report[name] for name in ("client_cores", "peak_mib", "cpu_us")}
    print(format_fields(resources | {"cpu_us_per_request": sum(report["cpu_us"].values())}))
