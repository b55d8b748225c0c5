"""Requests for chosen shards. The timed ones run in processes that share no interpreter lock."""

import contextlib
import itertools
import resource
import selectors
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse
from urllib.parse import urlsplit

from checked_cluster import run_commands

from s3_clients import send_raw_request, send_unsigned_request

# Longer than the request deadline, so every write to a shard with this throttle fails.
STALL_THROTTLE = "--added-latency-ms=2200"


def partition_keys(cluster, bucket):
    """Returns some keys of the first shard, and some keys of the other shards."""
    keys = [f"key-{index}" for index in range(64)]
    with (
        cluster.throttle_first_shard(cluster.list_nodes("index"), STALL_THROTTLE),
        ThreadPoolExecutor(len(keys)) as pool,
    ):
        results = pool.map(
            lambda key: send_raw_request(cluster, "DELETE", f"/{bucket}/{key}"), keys
        )
        other_keys = [key for key, (status, _) in zip(keys, results, strict=True) if status == 204]
    return [key for key in keys if key not in other_keys], other_keys


def presign_puts(clients, keys):
    return [
        client.generate_presigned_url("put_object", {"Bucket": "photos", "Key": key})
        for key in keys
        for client in clients
    ]


def raise_file_limit():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def open_connection(url):
    target = urlsplit(url)
    return socket.create_connection((target.hostname, target.port), timeout=60)


def send_put_head(connection, url, size, request_id):
    target = urlsplit(url)
    head = f"PUT {target.path}?{target.query} HTTP/1.1\r\nHost: {target.netloc}\r\n"
    head += f"Content-Length: {size}\r\nIdempotency-Key: {request_id}\r\n\r\n"
    connection.sendall(head.encode())


def send_backlog(urls, fault_commands):
    """Sends a one-byte PUT for each request ID in `urls`: all heads, and then all bodies.

    `fault_commands` run in between, so the PUTs have passed admission when the fault starts.
    Returns the status for each request ID, and the seconds from each body to its response.
    """
    raise_file_limit()
    with contextlib.ExitStack() as stack, selectors.DefaultSelector() as selector:
        connections = {
            request_id: stack.enter_context(open_connection(url))
            for request_id, url in urls.items()
        }
        for request_id, connection in connections.items():
            send_put_head(connection, urls[request_id], 1, request_id)
        run_commands(fault_commands)
        for connection in connections.values():
            selector.register(connection, selectors.EVENT_READ, time.monotonic())
            connection.sendall(b"x")
        latencies = []
        while selector.get_map():
            assert (events := selector.select(timeout=60)), "a PUT has no response"
            latencies += [time.monotonic() - key.data for key, _ in events]
            for key, _ in events:
                selector.unregister(key.fileobj)
        statuses = {}
        for request_id, connection in connections.items():
            with HTTPResponse(connection) as response:
                response.begin()
                assert response.status == 200 or b"<Code>SlowDown</Code>" in response.read()
                statuses[request_id] = response.status
    return statuses, latencies


def sample_latencies(method, urls, start_barrier, is_stopped):
    """Returns the start, the latency and the status of each request until `is_stopped` is set."""
    samples = []
    start_barrier.wait()
    for url in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.cycle(urls)):
        start = time.monotonic()
        status = send_unsigned_request(method, url, body=b"x" if method == "PUT" else None).status
        samples.append((start, time.monotonic() - start, status))
        time.sleep(0.005)
    return samples
