"""Once all index nodes run again with free space, every shard must serve (O8, G3).

The disks of all three index nodes become full during uploads. One node at a time, the operator
stops it with SIGTERM, frees its space and starts it. --control frees all space before the first
stop.
"""

import contextlib
import os
import signal
import threading
import time

from harness import Cluster, poll_until, run_case


def fill_disk(filler, is_done):
    with open(filler, "ab", buffering=0) as file:
        while not is_done.wait(0.01):
            for length in (1 << 20, 1 << 10):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), filler.stat().st_size, length)


def check_restart(is_control):
    with Cluster(init_arguments=["--shards=8"], disk=("ext4", 400), gateway_count=1) as cluster:
        paths = [f"/photos/key-{number}" for number in range(32)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        time.sleep(8)
        first, second, third = cluster.index_nodes
        ids = {node["name"]: node["node_id"] for node in cluster.get_status()["nodes"]}
        peer = min(second, third, key=lambda node: ids[node.name])
        custodians = {first: peer, second: third, third: first}
        fillers = []
        for node in cluster.index_nodes:
            assert os.path.ismount(node.directory)
            path, is_done = node.directory / "filler", threading.Event()
            thread = threading.Thread(target=fill_disk, args=(path, is_done), daemon=True)
            fillers.append((path, is_done, thread))
            thread.start()
        time.sleep(0.2)
        for _ in range(3):
            cluster.send_requests("PUT", paths, b"second")

        def free_space(path, is_done, thread):
            is_done.set()
            thread.join()
            path.unlink(missing_ok=True)

        for filler in fillers if is_control else []:
            free_space(*filler)
        for node, filler in zip(cluster.index_nodes, fillers, strict=True):
            node.stop(signal.SIGTERM)
            free_space(*filler)
            # The peer that keeps the node's floor answers its rejoin request last.
            custodian = custodians[node]
            custodian.process.send_signal(signal.SIGSTOP)
            node.start()
            time.sleep(1)
            custodian.process.send_signal(signal.SIGCONT)
            poll_until(node.is_ready, 3)

        def count_failures():
            return sum(status != 200 for status, _ in cluster.send_requests("GET", paths))

        poll_until(lambda: count_failures() == 0, 40)
        failure_count = count_failures()
        return failure_count == 0, (
            f"failed_get_count={failure_count} of 32; {cluster.get_status()['problems']}"
        )


run_case(check_restart)
