"""An HTTP proxy on loopback that stands for the network between two sites."""

import http.client
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

TIMEOUT_SECONDS = 120


@dataclass
class Request:
    method: str
    path: str
    headers: list
    body: bytes


@dataclass
class Refusal:
    status: int
    # Without it, the body is a page of the proxy and no S3 error.
    code: str | None = None


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_request(self):
        proxy = self.server
        length = int(self.headers["Content-Length"] or 0)
        request = Request(self.command, self.path, self.headers.items(), self.rfile.read(length))
        if proxy.is_partitioned or len(request.body) < length or proxy.hold_request(request):
            self.close_connection = True
            return
        if refusal := proxy.inspect_request(request):
            self.send_refusal(refusal)
            return
        response, body = proxy.forward_request(request)
        body = proxy.rewrite_body(body)
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            is_hidden = proxy.hides_groupstore and name.lower().startswith("x-groupstore")
            is_hidden |= proxy.hides_request_ids and name.lower() == "x-amz-request-id"
            is_hidden |= name.lower() in proxy.hidden_headers
            if not is_hidden and name.lower() not in ("transfer-encoding", "content-length"):
                self.send_header(name, proxy.rewrite_header(name.lower(), value))
        is_head = request.method == "HEAD"
        self.send_header(
            "Content-Length", response.getheader("Content-Length", 0) if is_head else len(body)
        )
        self.end_headers()
        self.wfile.write(body)

    def send_refusal(self, refusal):
        body = f"<Error><Code>{refusal.code}</Code></Error>".encode()
        body = body if refusal.code else b"<html></html>"
        self.send_response_only(refusal.status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = handle_request


class SiteProxy(ThreadingHTTPServer):
    """A context manager. With `hides_groupstore`, the endpoint looks like any other S3 server."""

    request_queue_size = 1024

    def __init__(self, endpoint, hides_groupstore=False):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream = urlsplit(endpoint).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.hides_groupstore = hides_groupstore
        self.hides_request_ids = False
        # In lower case.
        self.hidden_headers = set()
        self.is_partitioned = False
        self.held_method = None
        self.held_request = None
        self.is_hold_silent = False
        self.is_closed = threading.Event()
        self.forwarded_requests = []
        # It may change or delay a request, or return a `Refusal` to answer it with.
        self.inspect_request = lambda request: None
        self.rewrite_body = lambda body: body
        self.rewrite_header = lambda name, value: value

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.is_closed.set()
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Either side may close its connection at any time."""

    def hold_next(self, method, is_silent=False):
        """Withholds the next such request. Its connection is closed, or stays silent."""
        self.held_request, self.is_hold_silent, self.held_method = None, is_silent, method

    def refuse_requests(self, methods, path_part, refusal):
        def inspect_request(request):
            return refusal if request.method in methods and path_part in request.path else None

        self.inspect_request = inspect_request

    @contextmanager
    def delay_requests(self, method, path_part=""):
        """Delays such requests until the block ends. Yields the list of those that have arrived."""
        is_released, requests = threading.Event(), []

        def delay_request(request):
            if request.method == method and path_part in request.path:
                requests.append(request)
                is_released.wait()

        self.inspect_request = delay_request
        try:
            yield requests
        finally:
            is_released.set()

    def hold_request(self, request):
        if request.method != self.held_method:
            return False
        self.held_method, self.held_request = None, request
        if self.is_hold_silent:
            self.is_closed.wait()
        return True

    def forward_request(self, request):
        connection = http.client.HTTPConnection(self.upstream, timeout=TIMEOUT_SECONDS)
        connection.putrequest(
            request.method, request.path, skip_host=True, skip_accept_encoding=True
        )
        for name, value in request.headers:
            connection.putheader(name, value)
        connection.endheaders(request.body)
        response = connection.getresponse()
        body = response.read()
        connection.close()
        self.forwarded_requests.append((request.method, request.path))
        return response, body
