"""`groupstore bench` against a running cluster, and against a server that misbehaves."""

import contextlib
import hashlib
import json
import os
import re
import subprocess
import sys
import threading
import time
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from local_cluster import BINARY, REPOSITORY

LOAD = ("--rate=20", "--duration-seconds=1", "--warmup-seconds=0", "--connections=20")


class RefuseOnceHandler(BaseHTTPRequestHandler):
    """Refuses the first PUT of each key on its headers, and gives the second a wrong ETag."""

    protocol_version = "HTTP/1.1"

    def send_answer(self, status, headers):
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": "0"}).items():
            self.send_header(name, value)
        self.end_headers()

    def handle_expect_100(self):
        arrival_times = self.server.arrival_times[self.path]
        arrival_times.append(time.monotonic())
        self.server.headers[self.path].append(self.headers)
        if len(arrival_times) > 1:
            return super().handle_expect_100()
        self.send_answer(503, {"x-amz-retry-after": "400"})
        return False

    def do_HEAD(self):
        self.server.last_head_time = time.monotonic()
        self.send_answer(200, {})

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_answer(200, {"ETag": '"wrong"'})


class MemoryStoreHandler(RefuseOnceHandler):
    """Stores objects after `server.delay_seconds`, and records each request's connection."""

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.uploads.append((self.client_address, time.monotonic()))
        time.sleep(self.server.delay_seconds)
        self.server.objects[self.path] = body
        self.send_answer(200, {"ETag": f'"{hashlib.md5(body).hexdigest()}"'})

    def do_DELETE(self):
        """Acknowledges without deleting. Every HEAD succeeds."""
        self.send_answer(204, {})


@contextlib.contextmanager
def start_server(handler):
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.socket.listen(128)
        server.arrival_times, server.headers = defaultdict(list), defaultdict(list)
        server.objects, server.uploads, server.delay_seconds = {}, [], 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def run_bench(server, *arguments):
    """Returns the exit code and the report."""
    command = [BINARY, "bench", f"--endpoints=http://127.0.0.1:{server.server_port}", "--json"]
    variables = dict.fromkeys(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), "test")
    command += ["--threads=1", *LOAD, *arguments]
    result = subprocess.run(command, env=variables, stdout=subprocess.PIPE, check=False)
    return result.returncode, json.loads(result.stdout)


def test_puts_that_wait_for_continue_are_read_back(cluster):
    report = cluster.run_bench(*LOAD, "--expect-continue", "--read-back", "--threads=1")
    assert report["put"]["success_count"] == report["get"]["success_count"] == 20


@pytest.mark.parametrize(
    "operation",
    ["put", "multipart", "head", "list", "copy", "put-tagging", "get-tagging", "delete"],
)
def test_each_operation_succeeds_and_no_key_is_deleted_twice(cluster, operation):
    arguments = [f"--operation={operation}", "--key-count=15", "--list-size=3", "--size=1KiB"]
    arguments += ["--form"] * (operation == "put")
    summary = cluster.run_bench(*LOAD, *arguments, "--threads=1")[operation]
    assert summary["success_count"] == (15 if operation == "delete" else 20)


def test_a_retry_waits_for_the_hint_and_a_wrong_etag_fails_the_run():
    with start_server(RefuseOnceHandler) as server:
        exit_code, report = run_bench(server, "--expect-continue", "--retries=1")
    assert exit_code == 1
    assert report["put"]["refused_attempt_count"] == report["put"]["wrong_answer_count"] == 20
    assert all(second - first >= 0.4 for first, second in server.arrival_times.values())
    attempts = list(server.headers.values())
    assert len({headers["amz-sdk-invocation-id"] for pair in attempts for headers in pair}) == 20
    assert {tuple(headers["amz-sdk-request"] for headers in pair) for pair in attempts} == {
        ("attempt=1; max=2", "attempt=2; max=2")
    }


def test_unmarked_retries_have_no_attempt_header():
    with start_server(RefuseOnceHandler) as server:
        run_bench(server, "--expect-continue", "--retries=1", "--unmarked-retries")
    values = [headers["amz-sdk-request"] for pair in server.headers.values() for headers in pair]
    assert values == [None] * 40


def test_rate_counts_finished_requests_and_not_offered_ones():
    with start_server(MemoryStoreHandler) as server:
        server.delay_seconds = 0.2
        _, report = run_bench(server, "--connections=2", "--size=1KiB")
    assert report["put"]["per_second"] <= 10 < report["put"]["success_count"]
    assert not report["meets_latency_limit"]


def test_paced_uploads_each_use_a_new_connection():
    arguments = ("--size=50KB", "--upload-rate=100KB", "--connection-per-request")
    with start_server(MemoryStoreHandler) as server:
        exit_code, report = run_bench(server, *arguments, "--connections=15")
    assert (exit_code, report["put"]["success_count"]) == (0, 20)
    assert len({address for address, _ in server.uploads}) == 20
    # The schedule starts after the bucket's HEAD. A delay can only make an upload end later.
    end_times = sorted(end_time - server.last_head_time for _, end_time in server.uploads)
    assert all(end_time > 0.45 + index / 20 for index, end_time in enumerate(end_times))


def test_object_that_outlives_its_delete_fails_the_run():
    arguments = ("--rate=2000", "--size=24", "--delete=uniform", "--live-objects=1")
    with start_server(MemoryStoreHandler) as server:
        exit_code, report = run_bench(server, *arguments)
    assert exit_code == 1
    assert "exists after its DELETE" in report["delete"]["sample_error"]


def test_paced_downloads_take_their_time(cluster):
    arguments = ("--operation=get", "--key-count=2", "--size=600KB", "--download-rate=1MB")
    report = cluster.run_bench(*LOAD, *arguments)["get"]
    assert report["success_count"] == 20
    # Only those that start in the first 0.4 s can end within the run.
    assert report["per_second"] <= 8


def test_cycles_keep_the_live_objects_through_a_spike(cluster, writer):
    arguments = ["--duration-seconds=3", "--window-seconds=2", "--spike-rate=50", "--size=1KiB"]
    arguments += ["--read-back", "--read-back-delay-ms=900", "--bucket=cycles"]
    arguments += ["--delete=uniform", "--live-objects=30", "--preload", "--threads=1"]
    report = cluster.run_bench(*LOAD, *arguments)
    assert [report[name]["success_count"] for name in ("put", "get", "delete")] == [90] * 3
    assert report["spike"]["put"]["success_count"] == 50
    assert [window["put"]["success_count"] for window in report["windows"]] == [70, 20]
    assert report["live_bytes"] >= 29 << 10
    assert writer.list_objects_v2(Bucket="cycles")["KeyCount"] == 30


def test_lifecycle_benchmark_ends_with_a_summary(tmp_path):
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    command = [sys.executable, REPOSITORY / "scripts/benchmark", "lifecycle", "--rate=20"]
    command += ["--threads=1"]
    command += [f"--server-cpus={cpus}", f"--client-cpus={cpus}", f"--parent-directory={tmp_path}"]
    command += ["--live-objects=50", "--warm-gibibytes=0", "--connections=10"]
    command += ["--warmup-seconds=0", "--duration-seconds=2", "--window-seconds=1"]
    command += ["--versioning", "--events"]
    events, *windows, summary = subprocess.check_output(command, text=True).splitlines()
    assert re.match(r"events event_count=[1-9]", events)
    assert [line.split()[0] for line in windows] == ["seconds=0-1", "seconds=1-2"]
    assert re.fullmatch(r"summary .* wrong_answers=0 .* cpu_us_per_cycle=[1-9][0-9]+", summary)
