"""Scoped keys, raw sockets and the exit protocol of the access cases."""

import http.client
import json
import socket
import sys
import tempfile
import traceback
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from support import Cluster, Target
from verdict import report_verdict

IS_CONTROL = "--control" in sys.argv


@contextmanager
def start_cluster(*arguments):
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory) / "cluster", *arguments) as cluster,
    ):
        yield cluster


def run_admin(cluster, *arguments):
    result = cluster.run_command("admin", *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"admin {arguments} failed: {result.stderr}")
    return result.stdout


def create_key(cluster, name, *scopes):
    key = json.loads(run_admin(cluster, "create-key", name, *scopes))
    return Target(cluster.endpoints, key["access_key"], key["secret_key"])


def open_socket(target, receive_buffer_size=None):
    address = urlsplit(target.endpoints[0])
    connection = socket.socket()
    if receive_buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
    connection.settimeout(30)
    connection.connect((address.hostname, address.port))
    return connection


def encode_head(target, method, path, headers=None, is_signed=True):
    fields = {"Host": urlsplit(target.endpoints[0]).netloc}
    fields |= target.sign_headers(method, path) if is_signed else {}
    fields |= headers or {}
    lines = [f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
    return "\r\n".join([*lines, "", ""]).encode()


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, response.read()


def read_memory_mib(node, field="RssAnon"):
    """Returns 0 if the process has ended."""
    try:
        lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(field)), 0)


def run_case(check):
    """`check` returns whether the behaviour is right, and a description of it."""
    try:
        is_right, description = check()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    sys.exit(report_verdict(is_right, description))
