"""An admitted upload must not be refused while the cluster keeps taking chunks.

Each client sends one large PUT, and retries it for 30 s. The control sends the same PUTs one at a
time. DISK_MB, UPLOAD_COUNT and UPLOAD_MIB change the disks' speed and the uploads.
"""

import asyncio
import os
import time

from load import (
    Client,
    format_cpu_usage,
    read_access_log,
    read_cpu_ticks,
    run_admin,
    run_case,
    start_cluster,
    summarize_samples,
)
from support import MIB

DISK_MB = int(os.environ.get("DISK_MB", "25"))
UPLOAD_COUNT = int(os.environ.get("UPLOAD_COUNT", "8"))
UPLOAD_SIZE = int(os.environ.get("UPLOAD_MIB", "256")) * MIB
RETRY_SECONDS = 30


def check_case(is_control):
    gateway_arguments = "--gateway-args=--memory-budget 16GiB --access-log {tmp}/access.log"
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", f"{DISK_MB}MB", "--node", node["name"])
        client, samples = Client(cluster.endpoints[0], cluster.credentials), []
        ticks, start = read_cpu_ticks(), time.monotonic()

        async def upload_objects():
            semaphore = asyncio.Semaphore(1 if is_control else UPLOAD_COUNT)

            async def upload_object(index):
                async with semaphore:
                    for attempt_number in range(1, 100):
                        headers = {"amz-sdk-request": f"attempt={attempt_number}"}
                        samples.append(
                            await client.send_request(
                                "PUT", f"/photos/video-{index}", UPLOAD_SIZE, headers
                            )
                        )
                        if samples[-1].status == 200 or time.monotonic() > start + RETRY_SECONDS:
                            return
                        await asyncio.sleep(1)

            await asyncio.gather(*map(upload_object, range(UPLOAD_COUNT)))

        asyncio.run(upload_objects())
        duration = time.monotonic() - start
        print(summarize_samples(samples), format_cpu_usage(ticks))
        time.sleep(1.5)
        lines = read_access_log(cluster)
    # Beyond 8 chunks of 4 MiB, the gateway reads on only after it has stored some.
    cut_count = sum(line["status"] == 503 and line["received_bytes"] > 36 * MIB for line in lines)
    ideal_duration = UPLOAD_COUNT * UPLOAD_SIZE * 1.5 / (8 * DISK_MB * 1e6)
    return cut_count > 0, (
        f"{sum(sample.status == 200 for sample in samples)} of {UPLOAD_COUNT} uploads "
        f"finished in {duration:.0f} s and "
        f"{len(samples)} attempts (the disks need {ideal_duration:.0f} s for all); "
        f"{cut_count} attempts were refused "
        "after some of their chunks were stored; "
        f"{sum(line['received_bytes'] for line in lines) // MIB} MiB received"
    )


run_case(check_case)
