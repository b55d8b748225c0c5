"""XML responses that a client has not read yet must count toward the memory budget.

A key with only --read on one prefix sends 300 valid listings, one after another, of 1,000 keys with
long names. It reads only the status line of each answer. With --echo, it instead sends 25
DeleteObjects requests with one <Key> of 8,000,000 characters, which the answer repeats in escaped
form. That needs no stored object. With --control, it reads every answer to its end.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import (
    IS_CONTROL,
    create_key,
    encode_head,
    open_socket,
    read_memory_mib,
    read_response,
    run_case,
    start_cluster,
)

BUDGET_MIB = 300


def check_memory():
    with start_cluster(
        "--gateways=1", f"--gateway-args=--memory-budget {BUDGET_MIB}MiB"
    ) as cluster:
        gateway = cluster.list_nodes("gateway")[0]
        cluster.create_client().create_bucket(Bucket="photos")
        reader = create_key(cluster, "reader", "--read", "photos/public/")
        if "--echo" in sys.argv:
            body = b"<Delete><Object><Key>" + b">" * 8_000_000 + b"</Key></Object></Delete>"
            request = (
                encode_head(reader, "POST", "/photos?delete", {"Content-Length": len(body)}) + body
            )
            request_count = 25
        else:
            paths = [f"/photos/public/{index}{'%C3%A9' * 500}" for index in range(1000)]
            with ThreadPoolExecutor(8) as pool:
                assert set(
                    pool.map(lambda path: cluster.send_request("PUT", path, b"")[0], paths)
                ) == {200}
            request = encode_head(
                reader, "GET", "/photos?encoding-type=url&list-type=2&prefix=public%2F"
            )
            request_count = 300
        with open_socket(cluster) as connection:
            connection.sendall(request)
            status, answer = read_response(connection)
        connections = []
        for _ in range(request_count):
            connections.append(open_socket(cluster, receive_buffer_size=65536))
            connections[-1].sendall(request)
            read_response(connections[-1]) if IS_CONTROL else connections[-1].recv(12)
        time.sleep(5)
        held_mib = read_memory_mib(gateway)
        for connection in connections:
            connection.close()
        return held_mib <= BUDGET_MIB, (
            f"RssAnon is {held_mib} MiB with budget_mib={BUDGET_MIB}, 5 s after "
            f"{request_count} requests of a "
            f"read-only key; each answer has status={status} and {len(answer)} bytes"
        )


run_case(check_memory)
