"""Runs the other scripts for the figures of docs/performance.md, and prints one line per run.

All steps take about 35 minutes on 32 cores. Later steps scale their load by the goodput that
earlier ones found, which --state-file keeps between calls.
"""

import argparse
import json
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from compare import round_rate, search_goodput
from systems import SCRIPTS, Setup

START_RATES = {
    "photo": 7000,
    "baseline": 3300,
    "small": 28_000,
    "connection": 5000,
    "minio": 900,
    "seaweedfs": 1700,
}
SEARCH_PRECISION = 1.05
# A rate that a long run has missed is lowered by this factor for the next one.
RATE_REDUCTION = 0.93
OVERLOAD_VARIANTS = {
    "marked": [],
    "unmarked": ["--unmarked-retries"],
    "expect-continue": ["--expect-continue"],
    "slow-syncs": ["--sync-latency-ms=30..100"],
}
LOAD_VARIANTS = ("--size-sigma=0.8", "--sign-payloads", "--zipf", "--keys=sequential")


@dataclass
class Measurement:
    options: argparse.Namespace
    rates: dict[str, int]

    def scale_seconds(self, seconds: int) -> int:
        return max(round(seconds * self.options.scale), 3)

    def scale_count(self, count: int) -> int:
        return max(round(count * self.options.scale), 1)

    def run_script(self, label: str, script: str, pattern: str, *arguments: str) -> str:
        """Prints and returns the lines of the script's output that start with `pattern`."""
        command = [sys.executable, str(SCRIPTS / script), *arguments]
        command += [f"--server-cpus={self.options.server_cpus}"]
        command += [f"--client-cpus={self.options.client_cpus}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        lines = [line for line in result.stdout.splitlines() if re.match(pattern, line)]
        if result.returncode:
            lines.append(f"exit_code={result.returncode} {result.stderr[-200:]!r}")
        print(label, *lines, flush=True)
        return " ".join(lines)

    def run_lifecycle(self, label: str, rate: float, seconds: int, *arguments: str) -> bool:
        """Returns whether every window met the latency limit. A short run has fewer objects."""
        is_small = "--load=small" in arguments
        live_count = 400_000 if is_small else 60_000 if seconds >= 60 else min(3 * rate, 20_000)
        output = self.run_script(
            label,
            "lifecycle.py",
            "summary|overload|events|[a-z]+ failed",
            f"--rate={round_rate(rate)}",
            f"--warmup-seconds={self.scale_seconds(min(seconds // 4, 10))}",
            f"--duration-seconds={self.scale_seconds(seconds)}",
            f"--live-objects={self.scale_count(round(live_count))}",
            *arguments,
        )
        miss_percent = re.search(r"miss_percent=(\S+) wrong_answers=0", output)
        return miss_percent is not None and float(miss_percent[1]) <= 1

    def search_rate(self, name: str, *arguments: str) -> None:
        def meets_limit(rate: int) -> bool:
            return self.run_lifecycle(name, rate, 12, *arguments)

        goodput = search_goodput(meets_limit, self.rates[name], SEARCH_PRECISION, max_run_count=4)
        self.rates[name] = goodput or self.rates[name] // 2

    def compare_with_baseline(self) -> None:
        if not self.run_lifecycle("photo", self.rates["photo"], 60):
            self.rates["photo"] = round_rate(self.rates["photo"] * RATE_REDUCTION)
        if binary := self.options.baseline_binary:
            rate = self.rates["baseline"]
            is_met = self.run_lifecycle("baseline", rate, 60, f"--server-binary={binary}")
            self.rates["baseline"] = round_rate(rate * (1.12 if is_met else 0.88))

    def measure_overload(self, *names: str) -> None:
        goodput = self.rates["photo"]
        for name in names:
            arguments = [f"--overload-rate={3 * goodput}", *OVERLOAD_VARIANTS[name]]
            arguments += [f"--overload-seconds={self.scale_seconds(60)}", "--warmup-seconds=2"]
            self.run_lifecycle(name, goodput / 2, 70, *arguments)

    def measure_slow_clients(self, *names: str) -> None:
        for name in names:
            arguments = [f"--loads={name}", f"--seconds={self.scale_seconds(15)}"]
            arguments += [f"--client-fraction={self.options.scale}"]
            arguments += [f"--warm-gibibytes={self.scale_count(32)}"]
            self.run_script(name, "slow_clients.py", "{", *arguments)

    def measure_features(self) -> None:
        for fraction in (1, 0.5):
            rate = fraction * self.rates["photo"]
            self.run_lifecycle("versions-events", rate, 20, "--versioning", "--events")

    def measure_variants(self) -> None:
        for argument in LOAD_VARIANTS:
            self.run_lifecycle(argument, 0.7 * self.rates["photo"], 12, argument)

    def measure_plaintext(self) -> None:
        binaries = {"plaintext": None, "plaintext-baseline": self.options.baseline_binary}
        for size, rate in (("200KiB", 16_000), ("4KiB", 110_000)):
            for label, binary in binaries.items():
                arguments = [f"--size={size}", f"--rate={self.scale_count(rate)}", "--threads=16"]
                arguments += [f"--connections={self.scale_count(min(rate // 10, 10_000))}"]
                arguments += ["--duration-seconds=5", f"--warm-gibibytes={self.scale_count(36)}"]
                arguments += [f"--server-binary={binary}"] if binary else []
                if binary or label == "plaintext":
                    self.run_script(f"{label} {size}", "measure.py", "put |cpu_us", *arguments)

    def measure_operations(self) -> None:
        arguments = ("--saturate", "--systems=groupstore", "--seconds=3")
        self.run_script("operations", "time_operations.py", r"\| [a-z]", *arguments)


STEPS: dict[str, Callable[[Measurement], None]] = {
    "goodput": lambda measurement: measurement.search_rate("photo"),
    "baseline": Measurement.compare_with_baseline,
    "overload": lambda measurement: measurement.measure_overload("marked", "unmarked"),
    "overload-variants": lambda measurement: measurement.measure_overload(
        "expect-continue", "slow-syncs"
    ),
    "phones": lambda measurement: measurement.measure_slow_clients("photos", "forms", "flood"),
    "videos": lambda measurement: measurement.measure_slow_clients("uploads", "downloads"),
    "minio": lambda measurement: measurement.search_rate("minio", "--system=minio"),
    "seaweedfs": lambda measurement: measurement.search_rate("seaweedfs", "--system=seaweedfs"),
    "features": Measurement.measure_features,
    "small": lambda measurement: measurement.search_rate("small", "--load=small"),
    "connection": lambda measurement: measurement.search_rate(
        "connection", "--connection-per-request", "--full-handshakes"
    ),
    "plaintext": Measurement.measure_plaintext,
    "operations": Measurement.measure_operations,
    "variants": Measurement.measure_variants,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    add("--state-file", type=Path, required=True, help="created if it does not exist")
    add("--baseline-binary", help="an earlier release, which runs in turn with this one")
    add("--scale", type=float, default=1, help="of all rates, counts and durations")
    add("--server-cpus", default=Setup.server_cpus)
    add("--client-cpus", default=Setup.client_cpus)
    options = parser.parse_args()
    rates = {name: round_rate(rate * options.scale) for name, rate in START_RATES.items()}
    if options.state_file.exists():
        rates |= json.loads(options.state_file.read_text())
    measurement = Measurement(options, rates)
    for step in options.steps:
        STEPS[step](measurement)
        options.state_file.write_text(json.dumps(measurement.rates))


if __name__ == "__main__":
    main()
