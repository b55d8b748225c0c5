"""Many HTTP clients that send or read at a fixed rate, on one thread."""

import asyncio
import collections
import socket
from urllib.parse import urlsplit

import urllib3

PACING_INTERVAL_SECONDS = 0.1


def encode_head(method, url, size=0, headers=""):
    target = urlsplit(url)
    head = f"{method} {target.path}?{target.query} HTTP/1.1\r\nHost: {target.netloc}\r\n"
    return f"{head}Content-Length: {size}\r\n{headers}\r\n".encode()


def encode_put(client, key, body):
    url = client.generate_presigned_url("put_object", {"Bucket": "photos", "Key": key})
    return encode_head("PUT", url, len(body)) + body


def encode_form(client, key, body):
    form = client.generate_presigned_post("photos", key)
    body, content_type = urllib3.encode_multipart_formdata(form["fields"] | {"file": ("a", body)})
    return encode_head("POST", form["url"], len(body), f"Content-Type: {content_type}\r\n") + body


async def open_stream(client, receive_buffer_size=None):
    target, connection = urlsplit(client.meta.endpoint_url), socket.socket()
    connection.setblocking(False)
    if receive_buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
    await asyncio.get_running_loop().sock_connect(connection, (target.hostname, target.port))
    return await asyncio.open_connection(sock=connection, limit=16 << 10)


async def read_status(reader):
    """Returns the status of a success, or else the error's message."""
    status = int((await reader.readuntil(b"\r\n\r\n")).split()[1])
    if status < 300:
        return status
    return (await reader.readuntil(b"</Message>")).rpartition(b"<Message>")[2]


async def upload_slowly(client, request, bytes_per_second):
    """Returns the status."""
    reader, writer = await open_stream(client)
    piece_length = int(bytes_per_second * PACING_INTERVAL_SECONDS)
    try:
        for offset in range(0, len(request), piece_length):
            await asyncio.sleep(PACING_INTERVAL_SECONDS if offset else 0)
            writer.write(memoryview(request)[offset : offset + piece_length])
            await writer.drain()
        return await read_status(reader)
    finally:
        writer.close()


async def download_slowly(client, url, expected_body, bytes_per_second, slow_seconds):
    """Reads slowly for `slow_seconds`, and then the rest at once. Returns the status."""
    reader, writer = await open_stream(client, receive_buffer_size=64 << 10)
    piece_length = int(bytes_per_second * PACING_INTERVAL_SECONDS)
    slow_length = bytes_per_second * slow_seconds
    try:
        writer.write(encode_head("GET", url))
        status, offset = await read_status(reader), 0
        while status == 200 and offset < len(expected_body):
            is_slow = offset < slow_length
            expected = expected_body[offset : offset + (piece_length if is_slow else 1 << 20)]
            is_equal = await reader.readexactly(len(expected)) == expected
            assert is_equal, f"wrong bytes at {offset=}"
            offset += len(expected)
            await asyncio.sleep(PACING_INTERVAL_SECONDS if is_slow else 0)
        return status
    finally:
        writer.close()


def count_statuses(transfers, start_seconds):
    """Starts `transfers` evenly over `start_seconds`, and counts their results."""

    async def start_transfer(index, transfer):
        await asyncio.sleep(start_seconds * index / len(transfers))
        return await transfer

    async def run_transfers():
        return await asyncio.gather(*map(start_transfer, range(len(transfers)), transfers))

    return collections.Counter(asyncio.run(run_transfers()))
