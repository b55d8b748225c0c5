"""Concurrent downloads must share the disks, and PUTs must be served again when they have ended.

The disks could deliver all downloads in a few seconds. The control runs the same ones, two at a
time. DISK_MB and DOWNLOAD_COUNT change the disks' speed and the number of downloads.
"""

import asyncio
import os
import time

from load import (
    Background,
    Client,
    create_key,
    format_cpu_usage,
    format_timeline,
    probe_photos,
    read_cpu_ticks,
    read_metrics,
    run_admin,
    run_case,
    start_cluster,
    summarize_samples,
)
from support import MIB

DISK_MB = int(os.environ.get("DISK_MB", "25"))
DOWNLOAD_COUNT = int(os.environ.get("DOWNLOAD_COUNT", "32"))
OBJECT_COUNT, OBJECT_SIZE = 16, 32 * MIB


def check_case(is_control):
    with start_cluster(
        "--sync-latency-ms=2..10", "--gateway-args=--memory-budget 16GiB"
    ) as cluster:
        client = Client(cluster.endpoints[1], create_key(cluster, "export"), keeps_alive=False)
        photo_credentials = create_key(cluster, "photos")

        async def upload_objects():
            for index in range(OBJECT_COUNT):
                sample = await client.send_request("PUT", f"/photos/video-{index}", OBJECT_SIZE)
                assert sample.status == 200, sample

        async def download_objects():
            semaphore = asyncio.Semaphore(2 if is_control else DOWNLOAD_COUNT)

            async def download_object(index):
                async with semaphore:
                    path = f"/photos/video-{index % OBJECT_COUNT}"
                    return await client.send_request("GET", path, timeout_seconds=45)

            return await asyncio.gather(*map(download_object, range(DOWNLOAD_COUNT)))

        asyncio.run(upload_objects())
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", f"{DISK_MB}MB", "--node", node["name"])
        # The gateway learns the disks' latency first.
        for index in range(OBJECT_COUNT):
            assert asyncio.run(client.send_request("GET", f"/photos/video-{index}")).status == 200
        ticks, start = read_cpu_ticks(), time.monotonic()
        probe = Background(probe_photos, cluster.endpoints[:1], photo_credentials, 5, 25)
        downloads = Background(download_objects).get_result()
        duration = time.monotonic() - start
        later_puts = asyncio.run(probe_photos(cluster.endpoints[:1], photo_credentials, 5, 3))[
            "put"
        ]
        puts = probe.get_result()["put"]
        print("downloads:", summarize_samples(downloads))
        print(
            "PUTs of another key at the other gateway:",
            summarize_samples(puts),
            format_timeline(puts),
        )
        print("PUTs after the downloads:", format_timeline(later_puts, 1))
        print(
            read_metrics(cluster.list_nodes("gateway")[1], "hedge|refusals"),
            format_cpu_usage(ticks),
        )
    ideal_duration = DOWNLOAD_COUNT * OBJECT_SIZE / (8 * DISK_MB * 1e6)
    cut_count = sum(sample.status not in (200, 503) for sample in downloads)
    refused_count = sum(sample.status != 200 for sample in puts)
    return cut_count > 0 or refused_count > len(puts) / 2, (
        f"{sum(sample.status == 200 for sample in downloads)} of {DOWNLOAD_COUNT} downloads "
        "completed and "
        f"{cut_count} were cut or hung after their 200; "
        f"{sum(sample.received for sample in downloads) // MIB} MiB "
        f"in {duration:.0f} s (the disks need {ideal_duration:.0f} s for all); "
        f"{refused_count} of {len(puts)} PUTs refused"
    )


run_case(check_case)
