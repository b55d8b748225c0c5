"""A new PUT must be admitted or refused within 2 s, also while many slow uploaders connect.

COUNT phones with a round trip of 250 ms start an upload of 3 MB within 3 s. Each waits for
`100 Continue`, as SDKs do, and then sends 64 KiB/s. Another client sends 10 thumbnails of 5 KB
and 5 photos of 200 KB per second. Nothing may be refused: the disks are idle.
With PHOTO_RATE=0 it sends one photo after the last phone. --control has 20 phones.
"""

import asyncio
import os
import time

from load import (
    Background,
    Client,
    Sample,
    encode_head,
    run_case,
    run_open_loop,
    start_cluster,
    summarize_samples,
)

COUNT, BUDGET = int(os.environ.get("COUNT", "1000")), os.environ.get("BUDGET", "256MiB")
ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.25"))
PHOTO_RATE = float(os.environ.get("PHOTO_RATE", "5"))
RAMP_SECONDS, DURATION_SECONDS = 3, 15


async def run_phones(cluster, count):
    """Returns a sample of each phone's first response, which is `100 Continue` or a refusal."""
    host, samples = cluster.endpoints[0].split("//")[1], []

    async def upload_slowly(index):
        await asyncio.sleep(RAMP_SECONDS * index / count)
        reader, writer = await asyncio.open_connection(*host.split(":"))
        path, headers, start = f"/photos/{index}", {"expect": "100-continue"}, time.monotonic()
        writer.write(encode_head(host, cluster.credentials, "PUT", path, 3_000_000, headers))
        status = int((await reader.readuntil(b"\r\n\r\n"))[9:12])
        samples.append(Sample(start, time.monotonic() - start, status, "", 0, 0))
        await asyncio.sleep(ROUND_TRIP_SECONDS)
        while status == 100 and not writer.is_closing():
            writer.write(bytes(16384))
            await asyncio.sleep(0.25)

    tasks = [asyncio.create_task(upload_slowly(index)) for index in range(count)]
    await asyncio.wait(tasks, timeout=DURATION_SECONDS)
    return samples


async def send_puts(cluster, size, rate, delay_seconds, duration_seconds):
    client = Client(cluster.endpoints[0], cluster.credentials)
    await asyncio.sleep(delay_seconds)
    return await run_open_loop(
        rate, duration_seconds, lambda index: client.send_request("PUT", f"/photos/p{index}", size)
    )


def check_case(is_control):
    arguments = "--gateways=1", "--sync-latency-ms=2..10"
    with start_cluster(*arguments, f"--gateway-args=--memory-budget={BUDGET}") as cluster:
        phones = Background(run_phones, cluster, 20 if is_control else COUNT)
        thumbnails = Background(send_puts, cluster, 5000, 10, 0, DURATION_SECONDS)
        schedule = (PHOTO_RATE, 0, 5) if PHOTO_RATE else (1, RAMP_SECONDS + 0.2, 1)
        photos = Background(send_puts, cluster, 200_000, *schedule).get_result()
        print("thumbnails:", summarize_samples(thumbnails.get_result()))
        phones = phones.get_result()
    is_broken = any(sample.latency > 2 or sample.status == 503 for sample in photos + phones)
    return is_broken, f"photos: {summarize_samples(photos)}; phones: {summarize_samples(phones)}"


run_case(check_case)
