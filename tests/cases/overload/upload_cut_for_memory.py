"""A transfer that makes progress must never be cut for memory.

96 fast clients each send one PUT of 32 MiB to a gateway with a budget of 256 MiB. The control sends
4 at a time.
"""

import asyncio
import os
import time

from load import (
    Client,
    format_cpu_usage,
    read_access_log,
    read_cpu_ticks,
    run_case,
    start_cluster,
    summarize_samples,
)
from support import MIB

BUDGET_MIB = int(os.environ.get("BUDGET_MIB", "256"))
UPLOAD_COUNT = int(os.environ.get("UPLOAD_COUNT", "96"))


def check_case(is_control):
    gateway_arguments = (
        f"--gateway-args=--memory-budget {BUDGET_MIB}MiB --access-log {{tmp}}/access.log"
    )
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:

        async def upload_objects():
            client = Client(cluster.endpoints[0], cluster.credentials)
            semaphore = asyncio.Semaphore(4 if is_control else UPLOAD_COUNT)

            async def upload_object(index):
                await asyncio.sleep(index / UPLOAD_COUNT)
                async with semaphore:
                    return await client.send_request("PUT", f"/photos/video-{index}", 32 * MIB)

            return await asyncio.gather(*map(upload_object, range(UPLOAD_COUNT)))

        ticks = read_cpu_ticks()
        print(summarize_samples(asyncio.run(upload_objects())), format_cpu_usage(ticks))
        time.sleep(1.5)
        lines = read_access_log(cluster)
    cut_lines = [
        line
        for line in lines
        if line.get("refusal_reason") == "out_of_memory" and line["received_bytes"] > MIB
    ]
    print(*cut_lines[:2], sep="\n")
    return bool(cut_lines), (
        f"{len(cut_lines)} of {UPLOAD_COUNT} uploads got out_of_memory after the gateway had "
        "received over 1 MiB of "
        "each, and up to "
        f"{max((line['received_bytes'] for line in cut_lines), default=0) // MIB} MiB"
    )


run_case(check_case)
