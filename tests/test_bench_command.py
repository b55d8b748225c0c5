"""`groupstore bench` against a running cluster, and against a server that misbehaves."""

import json
import subprocess
import threading
import time
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import BINARY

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
        if len(arrival_times) > 1:
            return super().handle_expect_100()
        self.send_answer(503, {"x-amz-retry-after": "400"})
        return False

    def do_HEAD(self):
        self.send_answer(200, {})

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_answer(200, {"ETag": '"wrong"'})


def test_puts_that_wait_for_continue_are_read_back(cluster):
    report = cluster.run_bench(*LOAD, "--expect-continue", "--read-back", "--threads=1")
    assert report["put"]["success_count"] == report["get"]["success_count"] == 20


def test_a_retry_waits_for_the_hint_and_a_wrong_etag_fails_the_run(tmp_path):
    manifest_file = tmp_path / "cluster.json"
    with ThreadingHTTPServer(("127.0.0.1", 0), RefuseOnceHandler) as server:
        server.arrival_times = defaultdict(list)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        manifest = dict.fromkeys(("region", "access_key", "secret_key"), "test")
        manifest["endpoints"] = [f"http://127.0.0.1:{server.server_port}"]
        manifest_file.write_text(json.dumps(manifest))
        command = [BINARY, "bench", f"--cluster={manifest_file}", "--json", "--threads=1", *LOAD]
        command += ["--expect-continue", "--retries=1"]
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        server.shutdown()
    report = json.loads(result.stdout)["put"]
    assert result.returncode == 1
    assert report["refused_attempt_count"] == report["wrong_answer_count"] == 20
    assert all(second - first >= 0.4 for first, second in server.arrival_times.values())
