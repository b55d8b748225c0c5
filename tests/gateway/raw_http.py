"""Requests over plain sockets, for tests of what an SDK hides."""

import socket
from http.client import HTTPResponse
from urllib.parse import urlsplit


def open_connection(client, receive_buffer_size=None):
    target = urlsplit(client.meta.endpoint_url)
    connection = socket.socket()
    connection.settimeout(20)
    if receive_buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
    connection.connect((target.hostname, target.port))
    return connection


def format_head(client, method, key, size=0, headers="", bucket="photos"):
    parameters = {"Bucket": bucket, "Key": key}
    url = urlsplit(client.generate_presigned_url(f"{method.lower()}_object", parameters))
    head = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
    return f"{head}Content-Length: {size}\r\n{headers}\r\n".encode()


def receive_response(connection):
    """Skips any `100 Continue`."""
    response = HTTPResponse(connection)
    response.begin()
    return response


def start_upload(connection, client, key, size):
    """Sends the head of a PUT, and returns once the gateway has admitted it."""
    connection.sendall(format_head(client, "PUT", key, size, "Expect: 100-continue\r\n"))
    assert connection.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
