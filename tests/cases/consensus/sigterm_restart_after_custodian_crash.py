"""A replica that stopped with SIGTERM must vote again while one other replica is down.

Trigger: index-0 crashes while index-1 is stopped. In the control it crashes before that stop.
index-2 runs throughout, and no replica moves.
"""

import signal
import time

from harness import Cluster, poll_until, run_case


def check_restart(is_control):
    with Cluster(gateway_count=1) as cluster:
        down_node, restarted_node, _ = cluster.index_nodes
        paths = [f"/photos/key-{number}" for number in range(128)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"x")
        if is_control:
            down_node.stop()
        time.sleep(3)
        restarted_node.stop(signal.SIGTERM)
        assert restarted_node.process.returncode == 0
        time.sleep(1)
        down_node.stop()
        restarted_node.start()

        def list_blocked_groups():
            return [group for group in cluster.get_status()["groups"] if group["leader"] is None]

        poll_until(lambda: restarted_node.is_ready() and not list_blocked_groups(), 30)
        blocked = list_blocked_groups()
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        return (
            not blocked,
            f"after the restart: blocked_group_count={len(blocked)} of 33, "
            f"failed_get_count={failure_count} of {len(paths)}",
        )


run_case(check_restart)
