"""At the connection limit, a new connection must get a slot or SlowDown.

Uploads that make progress hold all slots. Nearby clients open 1,200 more connections per second.
Meanwhile 200 HTTPS clients with a round trip of 150 ms each send one GET. In the control their
round trip is that of loopback.
"""

import asyncio
import collections
import multiprocessing
import os
import ssl
import tempfile

from load import (
    Background,
    create_certificate,
    encode_head,
    format_cpu_usage,
    read_cpu_ticks,
    read_metrics,
    run_case,
    run_open_loop,
    start_cluster,
)

CLIENT_COUNT = 200
ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", "0.15"))


async def send_distant_request(cluster, tls_context, round_trip_seconds):
    """Delays its second flight of the handshake by one round trip. Returns the
    status, or what happened instead.
    """
    host = cluster.endpoints[0].split("//")[1]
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
        return int((await run_step(session.read))[9:12])
    except (OSError, EOFError, ValueError):
        return "closed without a response"
    finally:
        writer.close()


def check_case(is_control):
    directory = tempfile.TemporaryDirectory()
    tls_flags, tls_context = create_certificate(directory.name)
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget 512MiB {tls_flags}"
    ) as cluster:
        gateway, host = cluster.list_nodes("gateway")[0], cluster.endpoints[0].split("//")[1]
        slot_count = int(read_metrics(gateway, "max_connections")[0].split()[-1])

        async def run_other_clients():
            is_full.wait()
            await run_open_loop(600, 6, lambda _: send_distant_request(cluster, tls_context, 0))

        is_full = multiprocessing.Event()
        other_clients = [Background(run_other_clients) for _ in range(2)]

        async def run_clients():
            uploaders = []
            for index in range(slot_count):
                _, writer = await asyncio.open_connection(*host.split(":"), ssl=tls_context)
                writer.write(
                    encode_head(host, cluster.credentials, "PUT", f"/photos/{index}", 10_000) + b"x"
                )
                uploaders.append(writer)
            for writer in uploaders:
                writer.write(b"x")
            await asyncio.sleep(0.5)
            ticks = read_cpu_ticks()

            def send_request(_):
                return send_distant_request(
                    cluster, tls_context, 0 if is_control else ROUND_TRIP_SECONDS
                )

            is_full.set()
            await asyncio.sleep(1)
            outcomes = await run_open_loop(50, CLIENT_COUNT / 50, send_request)
            print(format_cpu_usage(ticks))
            for writer in uploaders:
                writer.transport.abort()
            return collections.Counter(outcomes)

        outcomes = asyncio.run(run_clients())
        for process in other_clients:
            process.get_result()
        print(read_metrics(gateway, "refusals|evicted|max_connections"))
    return outcomes[
        "closed without a response"
    ] > 0, f"{CLIENT_COUNT} new connections at the limit: {dict(outcomes)}"


run_case(check_case)
