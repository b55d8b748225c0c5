"""A GET that makes progress must return the whole version that it began, also after an overwrite.

(default)    40 clients slowly read 4 MiB objects through a gateway with memory_budget=300MiB;
--large      one client slowly reads 64 MiB, with download_grace=3s in place of 10 minutes;
--control    nothing is overwritten.
"""

import concurrent.futures
import contextlib
import http.client
import socket
import sys
import threading
import time

from known_support import create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, run_case

IS_LARGE = "--large" in sys.argv


def find_violation():
    gateway_keys = {"download_grace": "3s"} if IS_LARGE else {"memory_budget": "300MiB"}
    with Cluster(
        role_keys={"storage": {"group_size": "4MiB"}, "gateway": gateway_keys | {"threads": 2}}
    ) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("photo", *((1, 64 << 20) if IS_LARGE else (40, (4 << 20) - 8192)))
        put_objects(client, "photos", bodies)
        time.sleep(3)
        is_slow_phase_over = threading.Event()

        def start_download(key):
            address = cluster.get_address("gateway-0", "s3")
            connection = http.client.HTTPConnection(address)
            connection.sock = socket.socket()
            # The segment size and window of a network link, in place of those of loopback.
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            connection.sock.connect((connection.host, connection.port))
            url = client.generate_presigned_url("get_object", {"Bucket": "photos", "Key": key})
            connection.request("GET", url.partition(address)[2])
            response = connection.getresponse()
            assert response.status == 200, response.status
            return response

        def read_body(response):
            blocks = []
            with contextlib.suppress(OSError, http.client.IncompleteRead):
                while block := response.read(8 << 10):
                    blocks.append(block)
                    is_slow_phase_over.wait(0.1)
            return b"".join(blocks)

        with concurrent.futures.ThreadPoolExecutor(len(bodies)) as executor:
            downloads = {key: executor.submit(read_body, start_download(key)) for key in bodies}
            if not IS_CONTROL:
                put_objects(client, "photos", dict.fromkeys(bodies, b"new"))
            time.sleep(25)
            is_slow_phase_over.set()
        assert all(bodies[key].startswith(downloads[key].result()) for key in bodies), (
            "a download has wrong bytes"
        )
        cut_count = sum(downloads[key].result() != bodies[key] for key in bodies)
        return cut_count > 0, f"{cut_count} of {len(bodies)} downloads got 200 and ended early"


run_case(find_violation)
