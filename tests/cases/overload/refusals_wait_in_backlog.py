"""At the connection limit, a new connection must be served or get SlowDown, within 2 s. Only one
that has been idle for 350 ms, or has waited 1 s for its handshake, may be closed instead, and a
quarter must get an answer.

The gateway has `ulimit -n 1024`, and running uploads hold all slots. RATE HTTPS clients per second
connect for 8 s, each with a round trip of 500 ms. In the control their round trip is loopback's.
"""

import asyncio
import os
import re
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
CORRECT_ANSWERS = (404, "NoSuchKey"), (503, "SlowDown")
MIN_CLOSE_SECONDS = 0.35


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

    response = b""
    try:
        await run_step(session.do_handshake)
        await asyncio.sleep(round_trip_seconds)
        session.write(encode_head(host, cluster.credentials, "GET", "/photos/absent"))
        while b"</Error>" not in response:
            if not (data := await run_step(session.read)):
                raise EOFError
            response += data
        status, message = int(response[9:12]), re.search(rb"<Code>(\w+)", response)[1].decode()
        if status == 503 and b"\r\nretry-after:" not in response.lower():
            message += " without Retry-After"
    except (OSError, EOFError):
        status, message = "closed", f"after {response[:12]}" if response else ""
    writer.close()
    return Sample(start, time.monotonic() - start, status, message, 0, 0)


def is_correct(sample):
    if (sample.status, sample.message) == ("closed", ""):
        return MIN_CLOSE_SECONDS <= sample.latency <= 2
    return (sample.status, sample.message) in CORRECT_ANSWERS and sample.latency <= 2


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
    wrong_samples = [sample for sample in samples if not is_correct(sample)]
    answer_count = sum(sample.status != "closed" for sample in samples)
    is_broken = bool(wrong_samples) or answer_count < len(samples) / 4
    return is_broken, f"{summarize_samples(samples)}; wrong: {summarize_samples(wrong_samples)}"


run_case(check_case)
