"""At the onset of an overload each PUT must be answered within 2 s, whichever access key sends it.

One key sends PHOTO_RATE thumbnails of 2 KB per second. Then KEY_COUNT other keys together start 200
PUTs of 3 MB, at six disks of 10 MB/s. In the control the first key sends those too.
"""

import asyncio
import os
import time

from load import (
    Background,
    Client,
    create_key,
    format_timeline,
    run_admin,
    run_case,
    run_open_loop,
    start_cluster,
    summarize_samples,
)

KEY_COUNT = int(os.environ.get("KEY_COUNT", "4"))
PHOTO_RATE = int(os.environ.get("PHOTO_RATE", "1000"))


async def send_photos(cluster):
    client = Client(cluster.endpoints[0], cluster.credentials)
    return await run_open_loop(
        PHOTO_RATE, 10, lambda index: client.send_request("PUT", f"/photos/p{index}", 2000)
    )


async def send_burst(cluster, keys):
    clients = [Client(cluster.endpoints[0], keys[index % len(keys)]) for index in range(200)]
    return await asyncio.gather(
        *(
            client.send_request("PUT", f"/photos/{index}", 3_000_000)
            for index, client in enumerate(clients)
        )
    )


def check_case(is_control):
    arguments = "--gateways=1", "--storage-nodes=6", "--sync-latency-ms=2..10"
    budget = os.environ.get("BUDGET", "256MiB")
    with start_cluster(*arguments, f"--gateway-args=--memory-budget={budget}") as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", "10MB", "--node", node["name"])
        keys = [create_key(cluster, f"backup{index}x") for index in range(KEY_COUNT)]
        background = Background(send_photos, cluster)
        time.sleep(3)
        uploads = asyncio.run(send_burst(cluster, [cluster.credentials] if is_control else keys))
        photos = background.get_result()
        print("photos:", summarize_samples(photos), format_timeline(photos, 1))
    return max(upload.latency for upload in uploads) > 2.5, summarize_samples(uploads)


run_case(check_case)
