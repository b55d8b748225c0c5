"""With one replica down, a SIGTERM restart of another must not block the shards.

Trigger: the disk of index-1 becomes full during uploads. The operator stops the node, frees the
space and starts it. --control frees the space before the stop.
"""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, poll_until, run_case


def check_restart(is_control):
    disk = (os.environ.get("FILE_SYSTEM", "ext4"), 400)
    with Cluster(init_arguments=["--shards=8"], disk=disk, gateway_count=1) as cluster:
        down_node, node, _ = cluster.index_nodes
        paths = [f"/photos/key-{number}" for number in range(32)]
        cluster.store_objects(["/photos"], None)
        down_node.stop()
        cluster.store_objects(paths, b"first")
        filler = node.directory / "filler"
        assert os.path.ismount(node.directory)

        def upload_and_stop():
            time.sleep(0.2)
            cluster.send_requests("PUT", paths, b"second")
            if not is_control:
                node.stop(signal.SIGTERM)

        with ThreadPoolExecutor(1) as pool, open(filler, "ab", buffering=0) as file:
            task = pool.submit(upload_and_stop)
            while not task.done():
                for length in (1 << 20, 1 << 10):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), filler.stat().st_size, length)
                time.sleep(0.01)
            task.result()
        filler.unlink()
        node.stop(signal.SIGTERM)
        node.start()
        poll_until(node.is_ready, 20)
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        has_warning = "needs all other replicas" in node.log_file.read_text()
        return failure_count == 0, f"failed_get_count={failure_count} of 32, {has_warning=}"


run_case(check_restart)
