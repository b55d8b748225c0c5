"""Erases accounts beside the lifecycle load, and prints each window and the erasure's duration.

One request names all accounts, at the start of the second window, and asks for its pass at once.
--rate=0 runs no load, and so shows the bytes that the erasure writes. The kernel counts those only
on a real disk, so give it a --parent-directory there.
"""

import argparse
import json
import os
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from benchmark import lifecycle
from benchmark.load_generator import BUCKET, compute_cores, run_bench, start_generator
from benchmark.output import Fields, format_fields
from benchmark.systems import RunningSystem, create_setup

WRITER_COUNT = 32


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--rate", type=int, required=True, help="cycles per second")
    add("--warmup-seconds", type=int, default=30)
    add("--duration-seconds", type=int, default=120)
    add("--account-count", type=int, default=1000)
    add("--objects-per-account", type=int, default=10)
    add("--other-objects", type=int, default=0, help="of 100 bytes each, to enlarge the index")
    add("--one-by-one", action="store_true", help="wait for each account's receipt, as 0.3.0 must")
    lifecycle.add_load_arguments(parser)


def fill_accounts(system: RunningSystem, options: argparse.Namespace) -> list[str]:
    """Returns their prefixes."""
    prefixes = [f"users/{number}/" for number in range(options.account_count)]
    keys = [
        f"{prefix}{index}" for index in range(options.objects_per_account) for prefix in prefixes
    ]
    client = system.create_client(max_pool_connections=WRITER_COUNT)
    body = os.urandom(lifecycle.LOADS[options.load].size)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda key: client.put_object(Bucket=BUCKET, Key=key, Body=body), keys))
    return prefixes


def count_written_bytes(system: RunningSystem, role: str) -> int:
    texts = [Path(f"/proc/{pid}/io").read_text() for pid in system.pids_by_role[role]]
    return sum(int(text.partition("\nwrite_bytes:")[2].split()[0]) for text in texts)


def read_counters(system: RunningSystem) -> dict[str, float]:
    metrics = system.get_cluster().sum_metrics("storage")
    return {
        "seconds": time.monotonic(),
        "index_written_mib": count_written_bytes(system, "index") / 2**20,
        "storage_written_mib": count_written_bytes(system, "storage") / 2**20,
        "index_cpu_seconds": system.get_cluster().sum_cpu_seconds("index"),
        "audit_lookups": metrics['groupstore_events_total{event="audit_lookups"}'],
    }


def run_admin(system: RunningSystem, *arguments: str) -> Fields:
    document: Fields = json.loads(system.run_command("admin", *arguments))
    return document


def erase_accounts(
    system: RunningSystem, options: argparse.Namespace, prefixes: list[str]
) -> Fields:
    scopes = [f"{BUCKET}/{prefix}" for prefix in prefixes]
    start = read_counters(system)
    times = {}
    if options.one_by_one:
        version_count = sum(run_admin(system, "erase", scope)["version_count"] for scope in scopes)
    else:
        erasure_id = run_admin(system, "erase", *scopes, "--no-wait", "--deadline=0s")["id"]
        times["request_seconds"] = round(time.monotonic() - start["seconds"], 2)
        while run_admin(system, "get-erasure", erasure_id)["state"] == "removing":
            time.sleep(1)
        times["removal_seconds"] = round(time.monotonic() - start["seconds"])
        version_count = run_admin(system, "get-erasure", erasure_id, "--wait")["version_count"]
    end = read_counters(system)
    listing = system.create_client().list_objects_v2(Bucket=BUCKET, Prefix="users/")
    if listing["KeyCount"] or version_count != len(prefixes) * options.objects_per_account:
        raise RuntimeError(f"version_count={version_count}, and {listing['KeyCount']} keys remain")
    differences = {name: round(end[name] - start[name], 1) for name in start}
    return {"account_count": len(prefixes), "version_count": version_count} | times | differences


def erase_beside_load(running: lifecycle.Lifecycle, prefixes: list[str]) -> Fields:
    system, options = running.system, running.options
    connection_count = lifecycle.count_connections(options.rate)
    arguments = running.list_bench_arguments(
        f"--rate={options.rate}", f"--connections={connection_count}"
    )
    erasures: list[Future[Fields]] = []
    samples = []
    with ThreadPoolExecutor() as executor, start_generator(system, arguments) as generator:

        def handle_second(second: int) -> None:
            samples.append(generator.take_sample())
            if second == options.window_seconds:
                erasures.append(executor.submit(erase_accounts, system, options, prefixes))

        report = generator.read_report(handle_second, is_verbose=options.verbose)
    fields = erasures[0].result()
    for window in report["windows"]:
        summaries = {name: window[name] for name in ("put", "get", "delete") if name in window}
        cores = compute_cores(samples[window["start_second"]], samples[window["end_second"]])
        line = {
            "seconds": f"{window['start_second']}-{window['end_second']}",
            "is_erasing": 0 <= window["start_second"] - options.window_seconds < fields["seconds"],
            "p99_ms": {name: round(summary["p99_ms"], 1) for name, summary in summaries.items()},
            "cores": {role: round(count, 2) for role, count in cores.items()},
        }
        for name in "refused_count", "error_count", "wrong_answer_count":
            line[name] = sum(summary[name] for summary in summaries.values())
        print(format_fields(line))
    return fields


def run_subcommand(options: argparse.Namespace) -> None:
    if options.rate and options.duration_seconds <= options.window_seconds:
        raise SystemExit("--duration-seconds must exceed --window-seconds")
    with lifecycle.start_lifecycle(create_setup(options), options) as running:
        system = running.system
        lifecycle.configure_bucket(system, options.versioning)
        prefixes = fill_accounts(system, options)
        if options.other_objects:
            arguments = ["--operation=get", "--preload", f"--key-count={options.other_objects}"]
            run_bench(system, [*arguments, "--size=100", "--duration-seconds=1"])
        # As in a cluster that has run for a while, the existing groups have had their one audit.
        # The first pass seals the open ones.
        for _ in range(2):
            system.run_command("admin", "erase", f"{BUCKET}/absent/")
        if options.rate:
            fields = erase_beside_load(running, prefixes)
        else:
            fields = erase_accounts(system, options, prefixes)
        print("erasure", format_fields(fields))
