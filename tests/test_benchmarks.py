"""Runs each subcommand of scripts/benchmark briefly, and checks its output but not its speed."""

import json
import os
import re
import subprocess
import sys

import pytest

from benchmark.goodput import Bounds, search_rates
from local_cluster import BINARY, REPOSITORY

CPUS = ",".join(map(str, os.sched_getaffinity(0)))
COMMAND = (sys.executable, REPOSITORY / "scripts/benchmark")
GENERATOR = ("--threads=1", "--connections=10", "--warm-gibibytes=0")
CYCLES = (*GENERATOR, "--live-objects=20", "--warmup-seconds=0")
# Every rate holds within this limit.
STEPS = (*CYCLES, "--step-seconds=1", "--latency-limit-ms=60000")


@pytest.fixture
def run_benchmark(tmp_path):
    def run_subcommand(*arguments, has_packages=False):
        """Without `has_packages`, only the standard library can be imported."""
        interpreter, script = COMMAND
        command = [interpreter, *([] if has_packages else ["-S"]), script, *arguments]
        command += [f"--server-cpus={CPUS}", f"--client-cpus={CPUS}"]
        command += [f"--parent-directory={tmp_path}"]
        return subprocess.check_output(command, text=True).splitlines()

    return run_subcommand


def parse_fields(lines, prefix):
    return [dict(re.findall(r"(\w+)=(\S*)", line)) for line in lines if line.startswith(prefix)]


@pytest.mark.parametrize(
    ("capacity", "start_rate", "expected"),
    [
        (1300, 1000, Bounds(1250, 1310)),
        (900, 1000, Bounds(872, 913)),
        (10_000, 1000, Bounds(2500, None)),
        (0, 1000, Bounds(0, 402)),
    ],
)
def test_search_brackets_the_capacity_in_bounded_steps(capacity, start_rate, expected):
    assert search_rates(lambda rate: rate <= capacity, start_rate, 1.2, 1.05, 6) == expected


def test_goodput_steps_on_one_set_of_live_objects(run_benchmark):
    lines = run_benchmark("goodput", *STEPS, "--start-rate=10", "--step=2", "--max-steps=2")
    assert [summary["rate"] for summary in parse_fields(lines, "summary")] == ["10", "20"]
    assert lines[-2:] == ["lowest_missed=none", "goodput=20"]


def test_breakdown_attributes_the_delayed_syncs_to_appends_and_commits(run_benchmark):
    lines = run_benchmark("breakdown", *CYCLES, "--rate=20", "--duration-seconds=2")
    [put] = parse_fields(lines, "stages operation=PutObject group=typical")
    milliseconds = dict(pair.split(":") for pair in put["ms"].split(","))
    # Each sync is delayed by at least 2 ms.
    assert float(milliseconds["append"]) >= 2 and float(milliseconds["commit"]) >= 2
    [storage] = parse_fields(lines, "nodes role=storage")
    assert float(storage["sync"]) > 0
    assert {row["phase"] for row in parse_fields(lines, "finished")} == {"preload", "cycles"}


def test_compare_prints_each_ratio_to_the_first_system(run_benchmark):
    systems = (f"{BINARY}@10", "groupstore@20")
    lines = run_benchmark("compare", *systems, *STEPS, "--max-steps=1", "--round-count=1")
    assert lines[-2:] == [
        f"comparison system={BINARY} goodputs=10+ median=10 ratio=1.0",
        "comparison system=groupstore goodputs=20+ median=20 ratio=2.0",
    ]


def test_overload_prints_shares_of_the_goodput(run_benchmark):
    arguments = ("--goodput=10", "--rows=3x-expect", "--overload-seconds=1", "--margin-seconds=1")
    [row] = parse_fields(run_benchmark("overload", *arguments, *CYCLES), "row=3x-expect")
    assert int(row["final_success_count"]) > 0
    assert int(row["served_percent"]) == 10 * int(row["successes_per_second"])


def test_lifecycle_keeps_and_summarizes_slow_requests(run_benchmark, tmp_path):
    arguments = ("--rate=5", "--duration-seconds=4", "--sync-latency-ms=150..160")
    lines = run_benchmark("lifecycle", *arguments, *CYCLES, f"--log-directory={tmp_path}/logs")
    [digest] = parse_fields(lines, "slow_requests seconds=0-4")
    assert int(digest["max_ms"]) >= 250 and "commit:" in digest["max_stage_ms"]
    kept_lines = (tmp_path / "logs/slow-requests.log").read_text().splitlines()
    assert len(kept_lines) >= int(digest["logged_count"]) > 0
    assert lines[-1].startswith("summary held=no rate=5 ")


def test_lifecycle_replicates_to_a_second_site(run_benchmark):
    arguments = ("--rate=10", "--duration-seconds=2", "--replication")
    lines = run_benchmark("lifecycle", *arguments, *CYCLES, has_packages=True)
    assert lines[0].startswith("replication delay_ms=p50:")


def test_load_continues_through_a_fault(run_benchmark):
    arguments = ("--fault=storage:kill", "--rate=10", "--duration-seconds=2", "--warmup-seconds=0")
    [put] = parse_fields(run_benchmark("load", *arguments, *GENERATOR), "put ")
    assert put["wrong_answer_count"] == put["error_count"] == "0"


def test_saturation_prints_a_cell_for_each_load(run_benchmark):
    arguments = ("--loads=list-10", "--seconds=1", "--scale=0.002")
    lines = run_benchmark("saturation", *arguments, has_packages=True)
    assert re.fullmatch(r"\| list-10 \| [\d,]+/s, p99 [\d,]+ ms, [\d,]+ us \|", lines[-1])


def test_operations_times_every_call(run_benchmark):
    lines = run_benchmark("operations", "--round-count=1", has_packages=True)
    assert lines[2].startswith("| CreateBucket |") and lines[-1].startswith("| DeleteBucket |")


def test_versions_times_both_keys(run_benchmark):
    lines = run_benchmark("versions", "--version-count=20", "--round-count=2", has_packages=True)
    assert lines[0] == "| Operation | 1 version | 20 versions |" and lines[-1].startswith("erase:")


def test_erasure_marks_the_windows_beside_it(run_benchmark):
    arguments = ("--rate=10", "--duration-seconds=2", "--window-seconds=1", "--account-count=3")
    lines = run_benchmark("erasure", *arguments, *CYCLES, has_packages=True)
    assert [window["is_erasing"] for window in parse_fields(lines, "seconds")] == ["False", "True"]
    assert lines[-1].startswith("erasure account_count=3 version_count=30 ")


def test_slow_clients_reports_both_access_keys(run_benchmark):
    arguments = ("--loads=flood", "--client-fraction=0.001", "--seconds=1", "--warm-gibibytes=0")
    result = json.loads(run_benchmark("slow-clients", *arguments)[0])
    assert result["client_count"] == 3
    assert result["clients"]["success_count"] > 0 and result["fast_client"]["success_count"] > 0


def test_maintenance_reports_disk_use(run_benchmark):
    arguments = ("--rate=20", "--duration-seconds=2", "--warmup-seconds=1", "--delete=uniform")
    lines = run_benchmark("maintenance", "reclaim", *arguments, "--live-objects=20", *GENERATOR)
    [result] = parse_fields(lines, "live_gigabytes")
    assert float(result["max_disk_use"]) >= 1


def test_scaling_prints_a_line_for_each_node_count(run_benchmark):
    lines = run_benchmark("scaling", "storage", "8", "--warmup-seconds=0", "--duration-seconds=1")
    assert re.fullmatch(r"storage_nodes=8 per_second=\d+ of_limit=\S+ failed_count=\d+", lines[0])


def test_age_fills_disks_and_times_a_restart(tmp_path):
    command = [*COMMAND, "age", tmp_path, "--groups-per-disk=20", "--time-restarts=1"]
    [result] = parse_fields(subprocess.check_output(command, text=True).split("\n"), "group_count")
    assert int(result["group_count"]) > 0 and float(result["start_seconds"]) > 0


def test_unknown_flag_is_refused_before_a_cluster_starts():
    result = subprocess.run([*COMMAND, "versions", "--rate=5"], capture_output=True, text=True)
    assert result.returncode == 2 and "unrecognized arguments: --rate=5" in result.stderr
