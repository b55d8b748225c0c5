"""A gateway must keep to its memory budget while clients receive listings slowly.

1,000 clients, a third of the connection limit, each request one page of 1,000 long keys, and read
16 KiB of it about every second. In the control they read it at once. KEY_LENGTH and CLIENT_COUNT
change the load.
"""

import asyncio
import os
import socket

from load import Client, encode_head, read_memory_mib, run_case, run_open_loop, start_cluster
from support import MIB

BUDGET_MIB = 512
KEY_LENGTH = int(os.environ.get("KEY_LENGTH", "1000"))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "1000"))


def check_case(is_control):
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget {BUDGET_MIB}MiB"
    ) as cluster:
        client, connections = Client(cluster.endpoints[0], cluster.credentials), []

        def create_path(index):
            return "/photos/" + f"album/{index}-".ljust(KEY_LENGTH, "x")

        samples = asyncio.run(
            run_open_loop(250, 4, lambda index: client.send_request("PUT", create_path(index), 1))
        )
        assert all(sample.status == 200 for sample in samples)
        for index in range(CLIENT_COUNT):
            connection = socket.socket()
            connection.settimeout(20)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            connection.connect(("127.0.0.1", int(cluster.base_port)))
            connection.sendall(
                encode_head(client.host, cluster.credentials, "GET", "/photos?list-type=2")
            )
            assert (tail := connection.recv(400)).startswith(b"HTTP/1.1 200"), tail
            while is_control and b"</ListBucketResult>" not in tail:
                tail = tail[-30:] + connection.recv(MIB)
            connections.append(connection)
            if index % 200 == 199 and not is_control:
                for connection in connections:
                    assert connection.recv(16384)
        peak_mib = read_memory_mib(cluster.list_nodes("gateway")[0])
        for connection in connections:
            connection.close()
    return (
        peak_mib > BUDGET_MIB,
        f"the gateway's peak resident memory was {peak_mib} MiB, with a budget of {BUDGET_MIB} MiB",
    )


run_case(check_case)
