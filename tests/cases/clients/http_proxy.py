"""An HTTP/1.1 proxy for requests with Content-Length, which lets a case delay or drop each
exchange.
"""

import socket
import socketserver
import threading
from urllib.parse import urlsplit


def read_head(stream):
    lines = []
    while (line := stream.readline()) not in (b"", b"\r\n"):
        lines.append(line)
    return lines


def parse_headers(lines):
    fields = (line.decode("latin-1").partition(":") for line in lines[1:])
    return {name.lower(): value.strip() for name, _, value in fields}


class Request:
    def __init__(self, lines, body):
        self.method, self.target, _ = lines[0].decode().split(" ")
        self.lines, self.headers, self.body = lines, parse_headers(lines), body

    def send_to(self, endpoint):
        """Sends the unchanged request with `Connection: close`, and returns the final response."""
        address = urlsplit(endpoint)
        lines = [line for line in self.lines if not line.lower().startswith(b"connection:")]
        with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
            connection.sendall(b"".join(lines) + b"Connection: close\r\n\r\n" + self.body)
            response = connection.makefile("rb").read()
        return response.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n")


class Proxy(socketserver.ThreadingTCPServer):
    """`handle_request(request)` returns the response, or None to close the connection."""

    daemon_threads = True

    def __init__(self, handle_request):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                if not (lines := read_head(self.rfile)):
                    return
                headers = parse_headers(lines)
                if "expect" in headers:
                    self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                body = self.rfile.read(int(headers.get("content-length", 0)))
                if response := handle_request(Request(lines, body)):
                    self.wfile.write(response)

        super().__init__(("127.0.0.1", 0), Handler)
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()
