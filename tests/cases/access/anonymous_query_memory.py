"""Requests without any credential must not take a gateway beyond its memory budget.

Opens 600 connections, which is below the gateway's connection limit of 744. Each sends the head of
a form POST to a bucket that does not exist, with 16,000 empty query parameters, and no body. With
--control, the query has the same length in one parameter.
"""

import time

from access_support import (
    IS_CONTROL,
    encode_head,
    open_socket,
    read_memory_mib,
    run_case,
    start_cluster,
)

BUDGET_MIB, CONNECTION_COUNT = 128, 600


def check_memory():
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget {BUDGET_MIB}MiB"
    ) as cluster:
        gateway = cluster.list_nodes("gateway")[0]
        query = "a" * 32_000 if IS_CONTROL else "+&" * 16_000
        headers = {"Content-Type": "multipart/form-data; boundary=b", "Content-Length": 1000}
        head = encode_head(cluster, "POST", f"/absent?{query}", headers, is_signed=False)
        initial_mib = read_memory_mib(gateway)
        connections = [open_socket(cluster) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.sendall(head)
        time.sleep(10)
        held_mib = read_memory_mib(gateway)
        for connection in connections:
            connection.close()
        return held_mib <= BUDGET_MIB, (
            f"RssAnon went from {initial_mib} to {held_mib} MiB with "
            f"budget_mib={BUDGET_MIB}, 10 s after "
            f"{CONNECTION_COUNT} anonymous heads of {len(head)} bytes"
        )


run_case(check_memory)
