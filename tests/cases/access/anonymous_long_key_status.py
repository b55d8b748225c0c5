"""Requests with an access key that cannot exist must get 403, and must not make the cluster
`unavailable`.

1,000 connections each send 60 GETs whose access key has 31,000 characters; a real one has at most
128. The root key reads an object after each round. With --control, the unknown access key has 20
characters.
"""

import resource
from collections import Counter

from access_support import (
    IS_CONTROL,
    encode_head,
    open_socket,
    read_response,
    run_case,
    start_cluster,
)
from support import Target


def check_status():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster("--gateways=1", "--gateway-args=--memory-budget 1GiB") as cluster:
        assert (
            cluster.send_request("PUT", "/photos", b"")[0]
            == cluster.send_request("PUT", "/photos/a", b"x")[0]
            == 200
        )
        head = encode_head(
            Target(cluster.endpoints, "A" * (20 if IS_CONTROL else 31_000), "x"), "GET", "/photos/a"
        )
        connections = [open_socket(cluster) for _ in range(1000)]
        unknown_statuses, root_statuses = Counter(), Counter()
        for _ in range(60):
            for part in (head[:-1], head[-1:]):
                for connection in connections:
                    connection.sendall(part)
            root_statuses[cluster.send_request("GET", "/photos/a")[0]] += 1
            unknown_statuses.update(read_response(connection)[0] for connection in connections)
        health = " ".join(cluster.run_command("status").stdout.split("Survives")[0].split())
        for connection in connections:
            connection.close()
        return (
            "Unavailable" not in health,
            f"unknown key: {dict(unknown_statuses)}; root key: {dict(root_statuses)}; {health}",
        )


run_case(check_status)
