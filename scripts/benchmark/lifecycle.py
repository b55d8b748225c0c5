"""Runs the lifecycle load on a new reference cluster, and reports each window.

A cycle is one PUT over HTTPS, its read-back through another gateway after up to 900 ms, and the
DELETE of a uniformly chosen object. The last line is the summary. Unrecognized arguments are passed
to `groupstore bench`, and override the defaults: try --size-sigma=0.8, --sign-payloads,
--keys=sequential or --connection-per-request.
"""

import argparse
import contextlib
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmark.feeds import EventCounter, describe_delays, replicate_bucket, subscribe_counter
from benchmark.host import measure_disk_bytes, warm_memory
from benchmark.lifecycle_report import Run, print_results
from benchmark.load_generator import BUCKET, LoadGenerator, SecondHandler, start_generator
from benchmark.output import format_fields
from benchmark.slow_requests import copy_logs, print_digest
from benchmark.systems import (
    PEERS,
    RunningSystem,
    Setup,
    add_setup_arguments,
    create_setup,
    start_system,
)

MIN_ERASURE_CODED_SIZE = 64 << 10
# A request that has waited 100 ms for a connection fails, so no backlog outlives the overload.
OVERLOAD_ARGUMENTS = ("--retries=2", "--max-send-delay-ms=100")


@dataclass(frozen=True)
class Load:
    size: int
    live_object_count: int


LOADS = {"photo": Load(200 << 10, 60_000), "small": Load(8 << 10, 400_000)}


def count_connections(rate: int) -> int:
    # Each client has two connections, which many systems' `ulimit -n` limits to 20,000.
    return min(max(rate // 5, 500), 9000)


def count_live_objects(options: argparse.Namespace) -> int:
    return options.live_objects or LOADS[options.load].live_object_count


def list_overload_arguments(rate: int, seconds: int) -> list[str]:
    # One connection for each request of a second.
    arguments = [f"--connections={count_connections(5 * rate)}", *OVERLOAD_ARGUMENTS]
    return [*arguments, f"--spike-rate={rate}", f"--spike-seconds={seconds}"]


@dataclass
class Lifecycle:
    """A running system that is ready for the load."""

    system: RunningSystem
    options: argparse.Namespace
    # What a reopened cluster held before the load.
    initial_disk_bytes: int
    event_counter: EventCounter | None = None

    def list_bench_arguments(self, *arguments: str) -> list[str]:
        """`arguments` override the load's own, and the user's override both."""
        options, live_count = self.options, count_live_objects(self.options)
        return [
            f"--size={LOADS[options.load].size}",
            f"--warmup-seconds={options.warmup_seconds}",
            f"--duration-seconds={options.duration_seconds}",
            f"--window-seconds={options.window_seconds}",
            *("--preload", "--read-back", "--read-back-delay-ms=900"),
            *(
                ["--keys=zipf", f"--key-count={live_count}"]
                if options.zipf
                else ["--delete=uniform", f"--live-objects={live_count}"]
            ),
            *arguments,
            *options.bench_arguments,
        ]

    def measure_rate(
        self, rate: int, *arguments: str, observe_second: SecondHandler | None = None
    ) -> Run:
        """Preloads the live objects, runs the load once, and prints the results."""
        defaults = (f"--rate={rate}", f"--connections={count_connections(rate)}")
        with start_generator(
            self.system, self.list_bench_arguments(*defaults, *arguments)
        ) as generator:
            return self.follow_run(generator, rate, observe_second)

    def follow_run(
        self, generator: LoadGenerator, rate: int, observe_second: SecondHandler | None = None
    ) -> Run:
        """Prints the results of the generator's next run. Exits if an answer was wrong."""
        options, samples, disk_bytes, metrics = self.options, [], [], []

        def handle_second(second: int) -> None:
            if observe_second:
                observe_second(second)
            if second % options.window_seconds == 0 or second == options.duration_seconds:
                samples.append(generator.take_sample())
                used_bytes = measure_disk_bytes(self.system.storage_directories)
                disk_bytes.append(used_bytes - self.initial_disk_bytes)
                if options.events or options.replication:
                    metrics.append(self.system.get_cluster().sum_metrics("gateway"))

        report = generator.read_report(handle_second, is_verbose=options.verbose)
        if self.event_counter:
            delays = describe_delays("event_delivery", metrics[0], metrics[-1])
            print("events", format_fields(self.event_counter.get_counts() | {"delay_ms": delays}))
        if options.replication:
            delays = describe_delays("replication", metrics[0], metrics[-1])
            print("replication", format_fields({"delay_ms": delays}))
        if options.log_directory:
            slow_requests = copy_logs(self.system.get_cluster(), options.log_directory)
            print_digest(slow_requests, report["windows"], samples)
        size, system_name = LOADS[options.load].size, self.system.setup.system
        is_erasure_coded = system_name == "minio" or (
            system_name not in PEERS and size >= MIN_ERASURE_CODED_SIZE
        )
        live_bytes = count_live_objects(options) * size
        run = Run(rate, report, samples, disk_bytes, live_bytes, 1.5 if is_erasure_coded else 3)
        if wrong_count := print_results(run)["wrong_answers"]:
            sys.exit(f"system={system_name} gave wrong_answers={wrong_count}")
        return run


def configure_bucket(system: RunningSystem, is_versioned: bool) -> None:
    client = system.create_client()
    if BUCKET not in [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]:
        client.create_bucket(Bucket=BUCKET)
    if is_versioned:
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})


@contextlib.contextmanager
def start_lifecycle(setup: Setup, options: argparse.Namespace) -> Iterator[Lifecycle]:
    setup = setup.add_cluster_arguments("--storage-args=--group-size=256MiB")
    with start_system(setup) as system, contextlib.ExitStack() as stack:
        print(f"cluster: {system.manifest_file}", file=sys.stderr)
        directories = system.storage_directories
        initial_bytes = measure_disk_bytes(directories) if setup.cluster_directory else 0
        if options.versioning or options.events or options.replication:
            configure_bucket(system, options.versioning)
        counter = stack.enter_context(subscribe_counter(system)) if options.events else None
        if options.replication:
            stack.enter_context(replicate_bucket(system))
        default_gibibytes = (3 * count_live_objects(options) * LOADS[options.load].size >> 30) + 4
        warm_memory(default_gibibytes if options.warm_gibibytes is None else options.warm_gibibytes)
        yield Lifecycle(system, options, initial_bytes, counter)


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the flags of every subcommand that runs this load, except those for its timing."""
    add_setup_arguments(parser)
    add = parser.add_argument_group("lifecycle load").add_argument
    add("--load", choices=LOADS, default="photo", help="200 KiB or 8 KiB objects")
    add("--live-objects", type=int, help="default: 60,000 photos or 400,000 small objects")
    add("--zipf", action="store_true", help="overwrite Zipf keys instead of deleting")
    add("--window-seconds", type=int, default=30)
    add("--versioning", action="store_true", help="enable it, and delete each object's version")
    add("--events", action="store_true", help="send each PUT and DELETE to a local webhook")
    add("--replication", action="store_true", help="to a second cluster, on the client's CPUs")
    add("--warm-gibibytes", type=int, help="default: three times the live objects, plus 4")
    add("--verbose", action="store_true", help="print every second")
    add(
        "--log-directory",
        type=Path,
        help="keep the nodes' logs here, and print a digest of each window's slow requests",
    )
    parser.set_defaults(bench_arguments=[])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--rate", type=int, required=True, help="cycles per second")
    add("--warmup-seconds", type=int, default=30)
    add("--duration-seconds", type=int, default=120)
    add("--overload-rate", type=int, help="offered in the middle of the run, with two retries")
    add("--overload-seconds", type=int, default=60)
    add_load_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    arguments = []
    if options.overload_rate:
        arguments = list_overload_arguments(options.overload_rate, options.overload_seconds)
    with start_lifecycle(create_setup(options), options) as lifecycle:
        lifecycle.measure_rate(options.rate, *arguments)
