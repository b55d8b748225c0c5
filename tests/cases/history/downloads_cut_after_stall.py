"""After a short stall, a gateway must keep serving its slow downloads and new GETs.

Clients download one large object at a steady rate. One process is paused once. No download may end
early, and a GET of a 200 KiB photo must be served or refused, not hang. --control omits the pause.
"""

import argparse
import asyncio
import collections
import os
import signal
import socket
import sys
import tempfile
import time
import traceback
from urllib.parse import urlsplit

from support import KIB, MIB, Cluster
from verdict import report_verdict

DEFAULTS = {
    "memory-budget": "256MiB",
    "download-count": 200,
    "kib-per-second": 50,
    "paused-role": "gateway",
    "paused-count": 1,
    "pause-seconds": 8.0,
    "ramp-seconds": 10.0,
    "observation-seconds": 42,
}


async def download_object(cluster, key, end_time, bytes_per_second=None):
    """Returns "complete", "refused", "cut" or, at `end_time`, "running"."""
    loop, url = asyncio.get_running_loop(), urlsplit(cluster.endpoints[0])
    headers = cluster.sign_headers("GET", f"/media/{key}") | {"Host": url.netloc}
    request = f"GET /media/{key} HTTP/1.1\r\n" + "".join(
        f"{name}: {value}\r\n" for name, value in headers.items()
    )
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
        connection.setblocking(False)
        try:
            async with asyncio.timeout(end_time - time.monotonic()):
                await loop.sock_connect(connection, (url.hostname, url.port))
                await loop.sock_sendall(connection, f"{request}\r\n".encode())
                head, _, body = (await loop.sock_recv(connection, 4096)).partition(b"\r\n\r\n")
                if head[9:12] != b"200":
                    return "refused"
                missing_length = int(head.partition(b"content-length: ")[2].split()[0]) - len(body)
                while missing_length:
                    if not (
                        body := await loop.sock_recv(connection, (bytes_per_second or MIB) // 4)
                    ):
                        return "cut"
                    missing_length -= len(body)
                    await asyncio.sleep(len(body) / bytes_per_second if bytes_per_second else 0)
                return "complete"
        except TimeoutError:
            return "running"
        except ConnectionResetError:
            return "cut"


async def run_clients(cluster, options):
    pause_time = time.monotonic() + options.ramp_seconds + 5
    end_time = pause_time + options.pause_seconds + options.observation_seconds

    async def download_video(index):
        await asyncio.sleep(options.ramp_seconds * index / options.download_count)
        while (
            result := await download_object(
                cluster, "video", end_time, options.kib_per_second * KIB
            )
        ) == "refused":
            await asyncio.sleep(1)
        return result

    async def download_photo(delay_seconds):
        await asyncio.sleep(delay_seconds)
        start = time.monotonic()
        return await download_object(cluster, "photo", end_time), time.monotonic() - start

    videos = asyncio.gather(*map(download_video, range(options.download_count)))
    await asyncio.sleep(pause_time - time.monotonic())
    paused_nodes = (
        [] if options.control else cluster.list_nodes(options.paused_role)[: options.paused_count]
    )
    for signal_number, seconds in ((signal.SIGSTOP, options.pause_seconds), (signal.SIGCONT, 0)):
        for node in paused_nodes:
            os.kill(node["pid"], signal_number)
        await asyncio.sleep(seconds)
    photos = await asyncio.gather(
        *(download_photo(index / 2) for index in range(2 * options.observation_seconds - 6))
    )
    return collections.Counter(await videos), photos


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    for name, default in DEFAULTS.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    arguments = ["--storage-nodes=6", "--gateways=1"]
    arguments += [f"--gateway-args=--memory-budget={options.memory_budget}"] * bool(
        options.memory_budget
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(f"{directory}/cluster", *arguments) as cluster,
    ):
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="media")
        for key, size in (("video", 64 * MIB), ("photo", 200 * KIB)):
            client.put_object(Bucket="media", Key=key, Body=os.urandom(size))
        videos, photos = asyncio.run(run_clients(cluster, options))
    photo_results = collections.Counter(result for result, _ in photos)
    max_seconds = max(seconds for _, seconds in photos)
    description = (
        f"slow downloads: {dict(videos)}; photo GETs after the pause: {dict(photo_results)}, "
        f"max_seconds={max_seconds:.1f}"
    )
    return report_verdict(
        not (videos["cut"] or photo_results["cut"] or max_seconds > 10), description
    )


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error!r}")
        sys.exit(2)
