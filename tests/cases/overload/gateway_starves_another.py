"""Two gateways with equal loads must share the refusals of a slight overload.

Each gets 300 PUT/s, and the disks can take about 530/s. The control offers 230/s to each.
"""

import os
import time

from load import (
    Background,
    Client,
    format_timeline,
    read_metrics,
    run_admin,
    run_case,
    run_open_loop,
    start_cluster,
)


def check_case(is_control):
    rate = 230 if is_control else 300
    with start_cluster("--sync-latency-ms=2..10", "--gateway-args=--memory-budget 2GiB") as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", "12MB", "--node", node["name"])

        async def upload_photos(endpoint):
            client = Client(endpoint, cluster.credentials)

            def upload_photo(_):
                return client.send_request("PUT", f"/photos/{os.urandom(8).hex()}", 100_000)

            return await run_open_loop(rate / 2, 3, upload_photo) + await run_open_loop(
                rate, 40, upload_photo
            )

        loads = [Background(upload_photos, endpoint) for endpoint in cluster.endpoints]
        time.sleep(30)
        print(
            [
                read_metrics(node, "upload_limit|upload_target")
                for node in cluster.list_nodes("gateway")
            ]
        )
        results = [load.get_result() for load in loads]
        print(*(format_timeline(samples, 3) for samples in results), sep="\n")
    counts = [sum(sample.status != 200 for sample in samples[-25 * rate :]) for samples in results]
    return max(counts) > 10 * min(
        counts
    ) + 100, f"in the last 25 s, the gateways refused {counts} of {25 * rate} PUTs each"


run_case(check_case)
