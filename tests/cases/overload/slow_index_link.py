"""One slow index replica must block no writers, and an upload must read back within 1 s.

One of three index nodes is behind a TCP proxy, whose delay rises to DELAY_MS in each direction over
5 s, as on a link whose queue fills. The load is 100 PUT/s. In the control, that node is killed
instead of being slow.
"""

import asyncio
import collections
import contextlib
import multiprocessing
import os
import signal
import time

from load import (
    Background,
    format_cpu_usage,
    format_timeline,
    probe_health,
    probe_photos,
    read_cpu_ticks,
    read_metrics,
    run_case,
    start_cluster,
    summarize_samples,
)
from support import MIB

DELAY_SECONDS = int(os.environ.get("DELAY_MS", "380")) / 1000
BACKEND_PORT = 18999


async def run_proxy(port, fault_start):
    async def forward_bytes(reader, writer):
        queue = asyncio.Queue()

        async def write_blocks():
            while item := await queue.get():
                await asyncio.sleep(max(0, item[0] - time.monotonic()))
                writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_blocks())
        with contextlib.suppress(OSError):
            while block := await reader.read(MIB):
                fraction = min(1, max(0, (time.monotonic() - fault_start.value) / 5))
                queue.put_nowait((time.monotonic() + fraction * DELAY_SECONDS, block))
        queue.put_nowait(None)
        await task

    async def serve_connection(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", BACKEND_PORT)
            await asyncio.gather(
                forward_bytes(reader, node_writer), forward_bytes(node_reader, writer)
            )

    await (await asyncio.start_server(serve_connection, "127.0.0.1", port)).serve_forever()


def check_case(is_control):
    with start_cluster("--sync-latency-ms=2..10") as cluster:
        node, fault_start = (
            cluster.list_nodes("index")[1],
            multiprocessing.Value("d", 1e18, lock=False),
        )
        cluster.stop_node(node, signal.SIGTERM)
        proxy = Background(run_proxy, int(node["rpc_address"].split(":")[1]), fault_start)
        flags = f"--rpc-address=127.0.0.1:{BACKEND_PORT}\0--advertise-address"
        node["command"] = "\0".join(node["command"]).replace("--rpc-address", flags).split("\0")
        cluster.start_node(node)
        time.sleep(12)
        print("leaderships taken by the proxied node:", read_metrics(node, "election_won"))
        ticks, start = read_cpu_ticks(), time.monotonic()
        probe = Background(probe_photos, cluster.endpoints, cluster.credentials, 100, 40, 70_000)
        health = Background(probe_health, cluster.manifest["nodes"], 40)
        time.sleep(4)
        if is_control:
            cluster.stop_node(node)
        else:
            fault_start.value = time.monotonic()
        time.sleep(25)
        print(cluster.run_command("status").stdout[:600])
        probes = probe.get_result()
        for name, samples in probes.items():
            print(f"{name}:", summarize_samples(samples), format_timeline(samples))
        failures = collections.Counter(
            name
            for name, samples in health.get_result().items()
            for sample in samples
            if sample.status != 200
        )
        print(f"failed health checks: {dict(failures)}", format_cpu_usage(ticks))
        proxy.process.kill()
    # The first 10 s of the fault are left for a failover.
    puts, read_backs = (
        [sample for sample in samples if sample.start > start + 14] for samples in probes.values()
    )
    refused_count = sum(sample.status != 200 for sample in puts)
    late_count = sum(sample.status != 200 or sample.latency > 1 for sample in read_backs)
    return refused_count + late_count > 0, (
        f"10 to 36 s after the fault began, {refused_count} of {len(puts)} PUTs were refused, and "
        f"{late_count} of {len(read_backs)} read-backs failed or took over 1 s"
    )


run_case(check_case)
