"""A running download must outlast the overwrite of its object.

(default)    their gateway is paused for 12 s, after the download grace has passed;
--suspended  objects of one chunk are overwritten in a bucket whose versioning is suspended;
--hot        objects of one chunk are overwritten at the moment at which their GETs are sent;
--control    omits the pause, the suspension or the simultaneity.
"""

import contextlib
import http.client
import os
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from case import run_case
from support import MIB, Cluster

IS_SUSPENDED, IS_HOT = "--suspended" in sys.argv, "--hot" in sys.argv
IS_PAUSED = not IS_SUSPENDED and not IS_HOT


def start_download(cluster, key):
    connection = http.client.HTTPConnection(urlsplit(cluster.endpoints[0]).netloc)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.sock.connect((connection.host, connection.port))
    path = f"/photos/{key}"
    connection.request("GET", path, headers=cluster.sign_headers("GET", path))
    return connection.getresponse()


def check_behaviour(directory, is_control):
    grace = " --download-grace=3s" * IS_PAUSED
    arguments = ["--gateways=2", "--storage-args=--group-size=1MiB", "--sync-latency-ms=2..10"]
    arguments.append(f"--gateway-args=--memory-budget=300MiB{grace}")
    with Cluster(directory / "cluster", *arguments) as cluster, ThreadPoolExecutor(1) as pool:
        client = cluster.create_client(1, retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        if IS_SUSPENDED and not is_control:
            for status in ("Enabled", "Suspended"):
                configuration = {"Status": status}
                client.put_bucket_versioning(Bucket="photos", VersioningConfiguration=configuration)
        body = os.urandom(48 * MIB if IS_PAUSED else 4_000_000)
        keys = [str(index) for index in range(2 if IS_PAUSED else 40)]
        for key in keys:
            client.put_object(Bucket="photos", Key=key, Body=body)
        responses = []
        for key in keys:
            if IS_HOT and not is_control:
                pool.submit(client.put_object, Bucket="photos", Key=key, Body=b"new")
                time.sleep(0.004 + int(key) % 4 * 0.004)
            responses.append(start_download(cluster, key))
            time.sleep(0.1)
        responses = [response for response in responses if response.length == len(body)]
        time.sleep(1)
        for key in keys:
            client.put_object(Bucket="photos", Key=key, Body=b"new")
        bodies = [b""] * len(responses)

        def read_blocks(length):
            for index, response in enumerate(responses):
                with contextlib.suppress(OSError, http.client.IncompleteRead):
                    bodies[index] += response.read(length)

        def read_slowly(seconds):
            for _ in range(4 * seconds):
                read_blocks(8 << 10)
                time.sleep(0.25)

        read_slowly(10)
        if IS_PAUSED and not is_control:
            for signal_number, seconds in ((signal.SIGSTOP, 12), (signal.SIGCONT, 0)):
                os.kill(cluster.list_nodes("gateway")[0]["pid"], signal_number)
                time.sleep(seconds)
        read_slowly(27 if is_control else 15)
        read_blocks(len(body))
    assert all(map(body.startswith, bodies)), "a download has wrong bytes"
    cut_count = sum(received != body for received in bodies)
    return cut_count == 0, f"{cut_count} of {len(bodies)} downloads got 200 and ended early"


run_case(check_behaviour)
