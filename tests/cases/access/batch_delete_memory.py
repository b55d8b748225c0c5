"""Ordinary concurrent DeleteObjects requests must not take a gateway beyond its memory budget.

128 clients each send three valid requests for 1,000 short keys, of 43 KB each, and wait after a
SlowDown. With --control, each request has 10 keys.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from access_support import IS_CONTROL, create_key, read_memory_mib, run_case, start_cluster

BUDGET_MIB, CLIENT_COUNT, KEY_COUNT = 256, 128, 10 if IS_CONTROL else 1000


def check_memory():
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget {BUDGET_MIB}MiB"
    ) as cluster:
        gateway = cluster.list_nodes("gateway")[0]
        cluster.create_client().create_bucket(Bucket="photos")
        writer = create_key(cluster, "writer", "--write", "photos")
        statuses, peak_mib = Counter(), 0

        def delete_keys(client_index):
            objects = "".join(
                f"<Object><Key>u/{client_index:04}/{index:04}.jpg</Key></Object>"
                for index in range(KEY_COUNT)
            )
            for _ in range(3):
                status = writer.send_request(
                    "POST", "/photos?delete", f"<Delete><Quiet>true</Quiet>{objects}</Delete>"
                )[0]
                statuses[status] += 1
                time.sleep(1 if status == 503 else 0)

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(delete_keys, index) for index in range(CLIENT_COUNT)]
            while not peak_mib or not all(future.done() for future in futures):
                peak_mib = max(peak_mib, read_memory_mib(gateway), 1)
                time.sleep(0.02)
        for future in futures:
            future.result()
        return (
            peak_mib <= BUDGET_MIB,
            f"RssAnon reached {peak_mib} MiB with budget_mib={BUDGET_MIB}; "
            f"statuses={dict(statuses)}",
        )


run_case(check_memory)
