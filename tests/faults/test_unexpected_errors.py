"""`groupstore check` against a mock endpoint that answers each PUT with one error."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from local_cluster import BINARY
from operations.operated_cluster import run_command


@pytest.mark.parametrize(
    ("status", "code", "expected_kinds"),
    [
        (503, "SlowDown", set()),
        (503, "ServiceUnavailable", {"unexpected_error"}),
        (500, "InternalError", {"unexpected_error"}),
        (403, "AccessDenied", {"unexpected_error"}),
        (404, "NoSuchKey", {"unexpected_error"}),
    ],
)
def test_only_slow_down_may_refuse_a_put(tmp_path, status, code, expected_kinds):
    class Handler(BaseHTTPRequestHandler):
        def send_document(self, status, code):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(status)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())

        def do_PUT(self):
            self.send_document(status, code)

        def do_DELETE(self):
            self.send_document(503, "SlowDown")

        def do_HEAD(self):
            self.send_document(200 if self.path == "/bench" else 404, None)

        def do_GET(self):
            self.send_document(*((503, "SlowDown") if "?" in self.path else (404, "NoSuchKey")))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoints = [f"http://127.0.0.1:{server.server_port}"]
        credentials = dict.fromkeys(["region", "access_key", "secret_key"], "mock")
        manifest_file = tmp_path / "cluster.json"
        manifest_file.write_text(json.dumps({"endpoints": endpoints, **credentials}))
        arguments = "--json", "--max-answer-ms=0", "--duration-seconds=1", "--clients=4"
        result = run_command([BINARY, "check", f"--cluster={manifest_file}", *arguments])
        server.shutdown()
    report = json.loads(result.stdout)
    assert report["requests"]["put"]["failure_count"] > 0
    assert {violation["kind"] for violation in report["violations"]} == expected_kinds
