"""More clients connect to a full gateway than it can refuse at once. Each still gets an answer."""

import contextlib
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from raw_http import format_head, open_connection, receive_response

from local_cluster import LocalCluster, create_certificate, wait_until
from s3_clients import create_client

# With `--nofile=1024`, a gateway has 116 connections without a slot.
CLIENT_COUNT = 250
ROUND_TRIP_SECONDS = 0.25


class NoResponseError(Exception):
    pass


def connect_over_http(client, _, head, round_trip_seconds):
    """Returns a function that sends `head` after one round trip, and returns its status."""
    connection = open_connection(client)

    def send_request():
        with connection:
            time.sleep(round_trip_seconds)
            connection.sendall(head)
            return receive_response(connection).status

    return send_request


def connect_over_https(client, tls_context, head, round_trip_seconds):
    """Like `connect_over_http`, but the round trip precedes the handshake's second flight."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    hostname = urlsplit(client.meta.endpoint_url).hostname
    session = tls_context.wrap_bio(incoming, outgoing, server_hostname=hostname)

    def run_step(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                incoming.write(data := connection.recv(65536))
                if not data:
                    raise ConnectionAbortedError("closed without a response") from None

    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    connection = open_connection(client)
    connection.sendall(outgoing.read())

    def send_request():
        with connection:
            run_step(session.do_handshake)
            time.sleep(round_trip_seconds)
            session.write(head)
            return int(run_step(session.read)[9:12])

    return send_request


def fill_slots(client, tls_context, stack):
    """Starts uploads until one is refused."""
    head = format_head(client, "PUT", "key", 10, "Expect: 100-continue\r\n")
    hostname = urlsplit(client.meta.endpoint_url).hostname
    while True:
        connection = stack.enter_context(open_connection(client))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            connection = tls_context.wrap_socket(connection, server_hostname=hostname)
            stack.enter_context(connection)
        connection.sendall(head)
        if not connection.recv(25).startswith(b"HTTP/1.1 100"):
            return
        connection.sendall(b"x")


@pytest.mark.parametrize(
    ("connect_client", "round_trip_seconds"),
    [
        (connect_over_http, ROUND_TRIP_SECONDS),
        (connect_over_https, ROUND_TRIP_SECONDS),
        # The first 116 handshakes keep the other connections in the backlog for over 1 s.
        pytest.param(
            connect_over_https,
            1.2,
            marks=pytest.mark.xfail(
                raises=NoResponseError, strict=False, reason="known issue; depends on timing"
            ),
        ),
    ],
)
def test_every_client_beyond_the_overflow_gets_slow_down(
    tmp_path, monkeypatch, connect_client, round_trip_seconds
):
    flags, tls_context = "", None
    if connect_client is connect_over_https:
        certificate_file, key_file = create_certificate(tmp_path)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file))
        flags = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
        tls_context = ssl.create_default_context(cafile=certificate_file)
    arguments = "--gateways=1", "--storage-nodes=3", "--shards=4", f"--gateway-args={flags}"
    with LocalCluster(tmp_path / "data", *arguments) as cluster, contextlib.ExitStack() as stack:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        gateway = cluster.list_nodes("gateway")[0]
        cluster.kill_nodes([gateway])
        gateway["command"] = ["prlimit", "--nofile=1024", *gateway["command"]]
        cluster.restart_node(gateway)

        def is_listening():
            with contextlib.suppress(ConnectionError), open_connection(client):
                return True

        wait_until(is_listening)
        fill_slots(client, tls_context, stack)
        head = format_head(client, "GET", "absent")
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            requests = [
                pool.submit(connect_client(client, tls_context, head, round_trip_seconds))
                for _ in range(CLIENT_COUNT)
            ]
    closed = [request for request in requests if isinstance(request.exception(), ConnectionError)]
    assert {request.result() for request in requests if request not in closed} - {404} == {503}
    if closed:
        raise NoResponseError(f"{len(closed)} of {CLIENT_COUNT} connections got no response")
