"""An upload that has begun waits for slow disks and for memory. Only new uploads are refused."""

import asyncio
import contextlib
import os
import random
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from paced_clients import open_stream
from raw_http import format_head, open_connection, receive_response

from benchmark.host import read_peak_mebibytes
from local_cluster import LocalCluster
from s3_clients import create_client, read_object

VIDEO = random.Random(0).randbytes(8 << 20)
CONTINUE_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
NO_RETRIES = {"total_max_attempts": 1}


@contextlib.contextmanager
def start_slow_cluster(directory, disk_bandwidth, memory_budget_mib, *arguments):
    """Yields a client without retries, and checks the gateway's memory afterward."""
    arguments += "--gateways=1", f"--gateway-args=--memory-budget={memory_budget_mib}MiB"
    with LocalCluster(directory, *arguments, f"--disk-bandwidth={disk_bandwidth}") as cluster:
        create_client(cluster).create_bucket(Bucket="photos")
        yield create_client(cluster, retries=NO_RETRIES, max_pool_connections=50)
        assert read_peak_mebibytes(cluster.list_nodes("gateway")[0]["pid"]) <= memory_budget_mib


def upload_if_admitted(client, key, body):
    """Returns the status of an admitted upload, or None if it was refused before its body."""
    with open_connection(client) as connection:
        connection.sendall(format_head(client, "PUT", key, len(body), "Expect: 100-continue\r\n"))
        response = connection.recv(len(CONTINUE_RESPONSE))
        if response != CONTINUE_RESPONSE:
            assert response.startswith(b"HTTP/1.1 503")
            return None
        with contextlib.suppress(ConnectionError):
            connection.sendall(body)
        return receive_response(connection).status


def test_overload_refuses_new_uploads_and_completes_admitted_ones(tmp_path):
    with start_slow_cluster(tmp_path, "40MB", 256) as client, ThreadPoolExecutor(200) as pool:

        def upload_video(index):
            time.sleep(index / 100)
            return upload_if_admitted(client, str(index), VIDEO)

        statuses = list(pool.map(upload_video, range(200)))
        assert set(statuses) == {200, None}, Counter(statuses)
        assert read_object(client, "photos", str(statuses.index(200))) == VIDEO


def test_paused_uploads_continue_on_slow_disks(tmp_path):
    """The disks need 2 s for the bytes that exceed the gateway's memory."""
    photo, sent_length = VIDEO[:900_000], 800_000
    with start_slow_cluster(tmp_path, "10MB", 256) as client, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(client)) for _ in range(180)]
        head = format_head(client, "PUT", "paused", len(photo), "Expect: 100-continue\r\n")
        for connection in connections:
            connection.sendall(head)
            assert connection.recv(len(CONTINUE_RESPONSE)) == CONTINUE_RESPONSE
        for connection in connections:
            connection.sendall(photo[:sent_length])
        client.put_object(Bucket="photos", Key="fast", Body=photo)
        for connection in connections[::20]:
            connection.sendall(photo[sent_length:])
            assert receive_response(connection).status == 200
        assert read_object(client, "photos", "paused") == photo


def test_lone_upload_completes_on_very_slow_disks(tmp_path):
    """Eight chunks at once would take these disks longer than a request's timeout."""
    body = 5 * VIDEO
    with start_slow_cluster(tmp_path, "4MB", 4096) as client:
        client.put_object(Bucket="photos", Key="source", Body=body)
        assert client.head_object(Bucket="photos", Key="source")["ContentLength"] == len(body)


def test_lone_upload_completes_on_few_slow_disks(tmp_path):
    """Each disk gets a copy of every chunk, so two at once would take longer than a timeout."""
    body = 2 * VIDEO
    with start_slow_cluster(tmp_path, "5MB", 4096, "--storage-nodes=3") as client:
        client.put_object(Bucket="photos", Key="source", Body=body)
        assert client.head_object(Bucket="photos", Key="source")["ContentLength"] == len(body)


def test_concurrent_large_uploads_share_slow_disks(tmp_path):
    with start_slow_cluster(tmp_path, "20MB", 4096) as client, ThreadPoolExecutor(10) as pool:
        statuses = list(
            pool.map(lambda index: upload_if_admitted(client, str(index), 6 * VIDEO), range(10))
        )
    assert set(statuses) - {None} == {200}, statuses


@pytest.mark.parametrize(
    ("size", "client_count", "memory_budget_mib"), [(200_000, 600, 128), (len(VIDEO), 100, 4096)]
)
def test_lasting_overload_is_refused_and_not_queued(
    tmp_path, size, client_count, memory_budget_mib
):
    """If every client were admitted, each upload would take the disks at least 3 s."""
    body = VIDEO[:size]
    with (
        start_slow_cluster(tmp_path, "10MB", memory_budget_mib) as client,
        ThreadPoolExecutor(client_count) as pool,
    ):
        load_start = time.monotonic()
        durations = []

        def upload_repeatedly(client_index):
            time.sleep(2 * client_index / client_count)
            while (start := time.monotonic()) < load_start + 16:
                if upload_if_admitted(client, os.urandom(8).hex(), body) != 200:
                    time.sleep(0.5)
                elif start > load_start + 8:
                    durations.append(time.monotonic() - start)

        list(pool.map(upload_repeatedly, range(client_count)))
    assert statistics.quantiles(durations)[0] < 2


def test_gateway_with_a_small_budget_uses_no_huge_pages(tmp_path):
    """No pool is charged for their unused parts."""
    arguments = "--gateways=1", "--storage-nodes=3", "--gateway-args=--memory-budget=128MiB"
    with LocalCluster(tmp_path, *arguments) as cluster:
        status = Path(f"/proc/{cluster.list_nodes('gateway')[0]['pid']}/status").read_text()
    assert "THP_enabled:\t0\n" in status


async def time_upload(client, head, body, delay_seconds):
    """Sends `body` once the gateway has asked for it and `delay_seconds` have passed. Returns the
    final status, and the time until then without that delay.
    """
    reader, writer = await open_stream(client)
    try:
        start = time.monotonic()
        writer.write(head)
        response = await reader.readuntil(b"\r\n\r\n")
        if response == CONTINUE_RESPONSE:
            start += delay_seconds
            await asyncio.sleep(delay_seconds)
            writer.write(body)
            response = await reader.readuntil(b"\r\n\r\n")
        return int(response[9:12]), time.monotonic() - start
    finally:
        writer.transport.abort()


@pytest.mark.parametrize(
    ("size", "client_count", "memory_budget_mib", "delay_seconds"),
    [(3_000_000, 200, 256, 0), (3_000_000, 200, 256, 1), (200_000, 500, 128, 0)],
)
def test_onset_of_an_overload_is_answered_within_two_seconds(
    tmp_path, size, client_count, memory_budget_mib, delay_seconds
):
    """The disks need at least 3 s for all uploads, which start at once."""
    with start_slow_cluster(tmp_path, "10MB", memory_budget_mib) as client:
        body = memoryview(VIDEO)[:size]
        expectation = "Expect: 100-continue\r\n"
        heads = [
            format_head(client, "PUT", str(index), size, expectation)
            for index in range(client_count)
        ]

        async def upload_photos():
            return await asyncio.gather(
                *(time_upload(client, head, body, delay_seconds) for head in heads)
            )

        statuses, durations = zip(*asyncio.run(upload_photos()), strict=True)
    assert set(statuses) == {200, 503}
    assert max(durations) < 2


class LateResponseError(Exception):
    pass


@pytest.mark.xfail(raises=LateResponseError, strict=False, reason="known issue; depends on timing")
def test_paused_uploads_that_resume_together_are_answered_within_two_seconds(tmp_path):
    """The disks need over 4 s for all uploads, of which none may be cut."""
    body, sent_length = VIDEO[:3_000_000], 300_000
    with start_slow_cluster(tmp_path, "10MB", 256) as client, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(client)) for _ in range(60)]
        for connection in connections:
            connection.sendall(format_head(client, "PUT", "paused", len(body)) + body[:sent_length])
            time.sleep(0.03)
        time.sleep(1)

        def finish_upload(connection):
            connection.sendall(body[sent_length:])
            start = time.monotonic()
            receive_response(connection)
            return time.monotonic() - start

        with ThreadPoolExecutor(len(connections)) as pool:
            max_duration = max(pool.map(finish_upload, connections))
    if max_duration >= 2:
        raise LateResponseError(f"{max_duration=} after the last byte was sent")
