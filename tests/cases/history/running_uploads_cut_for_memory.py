"""An overloaded gateway must refuse new uploads, and not cut running ones for lack of memory.

300 clients upload 8 MiB objects at up to 5 MB/s each, with Expect: 100-continue, and wait 1 s after
a refusal. No client pauses. The disks can store about 19 such objects per second.
--control has 20 clients. MEMORY_BUDGET in the environment replaces the gateway's 256MiB.
"""

import asyncio
import collections
import os
import re
import socket
import time
import uuid
from urllib.parse import urlsplit

from case import run_case
from support import KIB, MIB

BODY, PIECE_LENGTH, BYTES_PER_SECOND, LOAD_SECONDS = (
    memoryview(os.urandom(8 * MIB)),
    32 * KIB,
    5e6,
    15,
)


async def upload_object(cluster):
    url, path = urlsplit(cluster.endpoints[0]), f"/media/{uuid.uuid4()}"
    headers = cluster.sign_headers("PUT", path) | {
        "Host": url.netloc,
        "Content-Length": len(BODY),
        "Expect": "100-continue",
    }
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    try:
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 * KIB)
        writer.write(
            (
                f"PUT {path} HTTP/1.1\r\n"
                + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                + "\r\n"
            ).encode()
        )
        if not (await reader.read(4096)).startswith(b"HTTP/1.1 100"):
            return "refused before its body"
        response_task, start = asyncio.create_task(reader.read(4096)), time.monotonic()
        for offset in range(0, len(BODY), PIECE_LENGTH):
            if response_task.done():
                return (
                    "cut for memory"
                    if b"no free memory" in response_task.result()
                    else "cut for another reason"
                )
            writer.write(BODY[offset : offset + PIECE_LENGTH])
            await writer.drain()
            await asyncio.sleep(max(0, start + offset / BYTES_PER_SECOND - time.monotonic()))
        return (
            "stored" if re.match(b"HTTP/1.1 200", await response_task) else "refused after its body"
        )
    finally:
        writer.transport.abort()


async def run_clients(cluster, client_count):
    results = collections.Counter()

    async def upload_objects(delay_seconds):
        await asyncio.sleep(delay_seconds)
        while True:
            result = await upload_object(cluster)
            results[result] += 1
            await asyncio.sleep(0 if result == "stored" else 1)

    try:
        await asyncio.wait_for(
            asyncio.gather(
                *(upload_objects(2 * index / client_count) for index in range(client_count))
            ),
            LOAD_SECONDS,
        )
    except TimeoutError:
        return results


def check_behaviour(cluster, is_control):
    cluster.create_client(retries={"total_max_attempts": 5}).create_bucket(Bucket="media")
    results = asyncio.run(run_clients(cluster, 20 if is_control else 300))
    return not results[
        "cut for memory"
    ], f"stored_count={results['stored']} in {LOAD_SECONDS} s; results={dict(results)}"


run_case(
    check_behaviour,
    "--gateways=1",
    "--sync-latency-ms=2..10",
    "--disk-bandwidth=40MB",
    f"--gateway-args=--memory-budget={os.environ.get('MEMORY_BUDGET', '256MiB')}",
)
