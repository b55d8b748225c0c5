"""At the connection limit, a new connection must not wait for over 2 s.

The gateway has `ulimit -n 1024`, and running uploads hold all slots. RATE HTTPS clients per second
connect for 8 s, each with a round trip of 500 ms. In the control their round trip is loopback's.
"""

import asyncio
import os
import socket
import ssl
import tempfile
import time

from load import (
    Sample,
    create_certificate,
    encode_head,
    format_cpu_usage,
    format_timeline,
    read_cpu_ticks,
    read_metrics,
    run_case,
    run_open_loop,
    start_cluster,
    summarize_samples,
)
from support import wait_until

RATE = int(os.environ.get("RATE", "250"))
ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.5"))


async def send_request(cluster, tls_context, round_trip_seconds):
    """Delays the second flight of the handshake by one round trip."""
    host, start = cluster.endpoints[0].split("//")[1], time.monotonic()
    reader, writer = await asyncio.open_connection(*host.split(":"))
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = tls_context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    async def run_step(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                writer.write(outgoing.read())
                if not (data := await asyncio.wait_for(reader.read(65536), 30)):
                    raise EOFError from None
                incoming.write(data)

    try:
        await run_step(session.do_handshake)
        await asyncio.sleep(round_trip_seconds)
        session.write(encode_head(host, cluster.credentials, "GET", "/photos/absent"))
        status = int((await run_step(session.read))[9:12])
    except (OSError, EOFError, ValueError):
        status = "closed"
    writer.close()
    return Sample(start, time.monotonic() - start, status, "", 0, 0)


def check_case(is_control):
    directory = tempfile.TemporaryDirectory()
    tls_flags, tls_context = create_certificate(directory.name)
    with start_cluster("--gateways=1", f"--gateway-args={tls_flags}") as cluster:
        gateway, host = cluster.list_nodes("gateway")[0], cluster.endpoints[0].split("//")[1]
        cluster.stop_node(gateway)
        gateway["command"] = ["prlimit", "--nofile=1024", *gateway["command"]]
        cluster.start_node(gateway)
        wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", int(host.split(":")[1]))) == 0)
        time.sleep(2)
        slot_count = int(read_metrics(gateway, "max_connections")[0].split()[-1])

        async def run_clients():
            uploaders = []
            for index in range(slot_count):
                _, writer = await asyncio.open_connection(*host.split(":"), ssl=tls_context)
                head = encode_head(host, cluster.credentials, "PUT", f"/photos/{index}", 10_000)
                writer.write(head + b"x")
                uploaders.append(writer)
            for writer in uploaders:
                writer.write(b"x")
            ticks, round_trip_seconds = read_cpu_ticks(), 0 if is_control else ROUND_TRIP_SECONDS
            samples = await run_open_loop(
                RATE, 8, lambda _: send_request(cluster, tls_context, round_trip_seconds)
            )
            print(format_timeline(samples, 1), format_cpu_usage(ticks))
            for writer in uploaders:
                writer.transport.abort()
            return samples

        samples = asyncio.run(run_clients())
    return max(sample.latency for sample in samples) > 2, summarize_samples(samples)


run_case(check_case)
