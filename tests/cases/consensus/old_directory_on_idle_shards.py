"""An index node that returns with an old directory must catch up, also on shards without writes.

Trigger: index-0 stops with SIGTERM, and starts from an older copy of its directory. Clients only
read afterward. The control stops it with SIGKILL.
"""

import shutil
import signal
import time

from harness import Cluster, poll_until, run_case, wait_until


def check_catch_up(is_control):
    with Cluster(gateway_count=1) as cluster:
        node = cluster.index_nodes[0]
        paths = [f"/photos/key-{number}" for number in range(256)]
        cluster.store_objects(["/photos"], None)
        node.stop(signal.SIGTERM)
        old_directory = shutil.copytree(node.directory, cluster.directory / "old")
        node.start()
        wait_until(lambda: node.is_ready() and cluster.is_healthy())
        cluster.store_objects(paths, b"x")
        time.sleep(8)
        node.stop(signal.SIGKILL if is_control else signal.SIGTERM)
        shutil.rmtree(node.directory)
        old_directory.rename(node.directory)
        node.start()

        def has_caught_up():
            cluster.send_requests("GET", paths[:32])
            time.sleep(1)
            return node.is_ready() and cluster.is_healthy()

        is_correct = poll_until(has_caught_up, 80)
        status = cluster.get_status()
        waits = [group["waiting_for"] for group in status["groups"] if group["waiting_for"]]
        return is_correct, (
            f"up to 80 s after the start: is_ready={node.is_ready()}, health={status['health']}, "
            f"waiting_group_count={len(waits)} of 33, waiting_for={waits[:1]}"
        )


run_case(check_catch_up)
