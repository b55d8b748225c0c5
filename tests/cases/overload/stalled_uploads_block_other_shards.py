"""Large uploads to a stalled shard must not get the requests for other shards refused.

2 of 5 index nodes are killed. COUNT clients retry 12 MiB PUTs on shards without a quorum, once per
second, while one client writes to the other shards. --control omits the retrying clients.
"""

import collections
import contextlib
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from case import run_case
from support import MIB, Cluster

COUNT, BUDGET = int(os.environ.get("COUNT", "120")), os.environ.get("BUDGET", "256MiB")
BODY = os.urandom(12 * MIB)


def check_behaviour(directory, is_control):
    arguments = "--gateways=1", "--index-nodes=5", "--shards=16", "--sync-latency-ms=2..10"
    arguments += "--storage-args=--group-size=4MiB", f"--gateway-args=--memory-budget={BUDGET}"
    with Cluster(directory / "c", *arguments) as cluster, ThreadPoolExecutor(200) as pool:
        cluster.create_client(retries={"total_max_attempts": 5}).create_bucket(Bucket="photos")

        def put_object(key, size):
            with contextlib.suppress(OSError):
                status, _, body = cluster.send_request("PUT", f"/photos/{key}", BODY[:size])
                return status if status == 200 else re.search(b"<Message>(.*?)<", body)[1].decode()

        put_object("first", 1)
        for node in cluster.list_nodes("index")[3:]:
            cluster.stop_node(node)
        time.sleep(5)
        statuses = list(pool.map(lambda key: put_object(key, 1), range(100)))
        healthy = [key for key, status in enumerate(statuses) if status == 200]
        stalled = [key for key, status in enumerate(statuses) if status != 200]
        assert healthy and stalled, statuses
        end = time.monotonic() + 10

        def retry_upload(index):
            time.sleep(index / COUNT)
            while time.monotonic() < end:
                put_object(stalled[index % len(stalled)], len(BODY))
                time.sleep(1)

        for index in range(0 if is_control else COUNT):
            threading.Thread(target=retry_upload, args=(index,), daemon=True).start()

        def put_healthy_object(index):
            time.sleep(index / 10)
            start = time.monotonic()
            status = put_object(healthy[index % len(healthy)], 200_000)
            return status, time.monotonic() - start

        results = list(pool.map(put_healthy_object, range(100)))
    counts = dict(collections.Counter(status for status, _ in results))
    return set(counts) == {200}, f"healthy PUTs: {counts}, max {max(s for _, s in results):.1f} s"


run_case(check_behaviour)
