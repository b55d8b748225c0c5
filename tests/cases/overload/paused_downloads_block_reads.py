"""Paused downloads of one access key must not make another key's read-backs fail.

Up to 1,500 clients, half of the connection limit, start to download a video and stop reading, as a
player with a full buffer does. Then another key uploads photos and reads them back. In the control,
the clients read to the end.
"""

import asyncio
import collections
import os
import socket

from load import (
    Client,
    create_key,
    encode_head,
    probe_photos,
    read_memory_mib,
    run_case,
    start_cluster,
    summarize_samples,
)
from support import MIB

BUDGET_MIB = int(os.environ.get("BUDGET_MIB", "512"))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "1500"))
VIDEO_SIZE = 4_000_000


def check_case(is_control):
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget {BUDGET_MIB}MiB"
    ) as cluster:
        client, photo_credentials = (
            Client(cluster.endpoints[0], cluster.credentials),
            create_key(cluster, "photos"),
        )
        assert asyncio.run(client.send_request("PUT", "/photos/video", VIDEO_SIZE)).status == 200
        connections, statuses = [], collections.Counter()
        while len(connections) < CLIENT_COUNT and statuses[503] < 3:
            connections.append(
                connection := socket.create_connection(("127.0.0.1", int(cluster.base_port)), 20)
            )
            connection.sendall(
                encode_head(client.host, cluster.credentials, "GET", "/photos/video")
            )
            statuses[int((block := connection.recv(4096))[9:12])] += 1
            unread_length = VIDEO_SIZE - len(block.partition(b"\r\n\r\n")[2])
            while is_control and unread_length:
                unread_length -= len(connection.recv(MIB))
        probes = asyncio.run(probe_photos(cluster.endpoints, photo_credentials, 2, 15))
        for name, samples in probes.items():
            print(f"{name}:", summarize_samples(samples))
        memory_mib = read_memory_mib(cluster.list_nodes("gateway")[0], "VmRSS")
        for connection in connections:
            connection.close()
    failure_count = sum(sample.status != 200 for sample in probes["read_back"])
    return failure_count > 0, (
        f"after {statuses[200]} downloads had started, {failure_count} of "
        f"{len(probes['read_back'])} read-backs were "
        f"refused, while the gateway used {memory_mib} of its {BUDGET_MIB} MiB"
    )


run_case(check_case)
