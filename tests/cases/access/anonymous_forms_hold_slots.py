"""Clients without any credential must not keep every connection slot of a gateway.

800 connections, for a limit of 744, each start a form POST to a bucket that does not exist, and
send one byte of its preamble every 10 s. The root key tries a GET every 2 s for 80 s. With
--control, they send those bytes within their heads instead, where the gateway evicts them.
"""

import contextlib
import time
from collections import Counter

from access_support import IS_CONTROL, encode_head, open_socket, run_case, start_cluster


def send_or_ignore(connection, data):
    with contextlib.suppress(OSError):
        connection.sendall(data)


def check_slots():
    with start_cluster("--gateways=1", "--gateway-args=--memory-budget 128MiB") as cluster:
        assert (
            cluster.send_request("PUT", "/photos", b"")[0]
            == cluster.send_request("PUT", "/photos/a", b"x")[0]
            == 200
        )
        headers = {"Content-Type": "multipart/form-data; boundary=b", "Content-Length": 100_000}
        head = encode_head(cluster, "POST", "/absent", headers, is_signed=False)
        connections = []
        for _ in range(800):
            connections.append(open_socket(cluster))
            connections[-1].sendall(head[:-2] if IS_CONTROL else head + b"x")
        statuses = Counter()
        for iteration in range(40):
            for connection in connections if iteration % 5 == 0 else []:
                send_or_ignore(connection, b"x")
            time.sleep(1.5)
            statuses[cluster.send_request("GET", "/photos/a")[0]] += 1
        for connection in connections:
            connection.close()
        return statuses[200] >= 36, f"the root key's GETs got statuses={dict(statuses)}"


run_case(check_slots)
