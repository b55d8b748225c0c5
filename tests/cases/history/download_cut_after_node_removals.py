"""A running download must survive the orderly removal of storage nodes.

A client slowly downloads a 96 MiB object while `admin remove` drains and removes 4 of 10 storage
nodes, one after another. The client then reads at full speed. --control removes no node.
"""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from case import run_case
from support import KIB, MIB


def remove_nodes(cluster, node_count):
    for node in cluster.list_nodes("storage")[:node_count]:
        result = cluster.run_command("admin", "remove", node["name"], timeout_seconds=40)
        assert result.returncode == 0, result.stderr
    time.sleep(3)


def check_behaviour(cluster, is_control):
    client, content = cluster.create_client(retries={"total_max_attempts": 5}), os.urandom(96 * MIB)
    client.create_bucket(Bucket="media")
    client.put_object(Bucket="media", Key="video", Body=content)
    connection = http.client.HTTPConnection(urlsplit(cluster.endpoints[0]).netloc, timeout=60)
    connection.request("GET", "/media/video", None, cluster.sign_headers("GET", "/media/video"))
    response, received, start = connection.getresponse(), bytearray(), time.monotonic()
    assert response.status == 200
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(remove_nodes, cluster, 0 if is_control else 4)
        while not removal.done():
            received += response.read(16 * KIB)
            time.sleep(0.1)
        removal.result()
    removal_seconds = time.monotonic() - start
    while piece := response.read(MIB):
        received += piece
    is_new_get_intact = client.get_object(Bucket="media", Key="video")["Body"].read() == content
    return received == content, (
        f"received {len(received)} of {len(content)} bytes; removal_seconds={removal_seconds:.0f} "
        f"total_seconds={time.monotonic() - start:.0f} is_new_get_intact={is_new_get_intact}"
    )


run_case(check_behaviour, storage_node_count=10)
