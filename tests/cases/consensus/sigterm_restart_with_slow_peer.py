"""With one of three replicas down, a SIGTERM restart of another must not block a shard.

Trigger: the third replica, which keeps running, has SYNC_LATENCY_MS per sync during the shutdown.
"""

import os
import signal
import time

from harness import Cluster, poll_until, run_case

SYNC_LATENCY_MS = os.environ.get("SYNC_LATENCY_MS", "150")


def check_restart(is_control):
    with Cluster(gateway_count=1) as cluster:
        down_node, restarted_node, running_node = cluster.index_nodes
        paths = [f"/photos/key-{number}" for number in range(128)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        down_node.stop()
        time.sleep(7)

        def set_sync_latency(latency_ms):
            cluster.run_command(
                "admin", "set-sync-latency", f"--node={running_node.address}", latency_ms
            ).check_returncode()

        if not is_control:
            set_sync_latency(SYNC_LATENCY_MS)
        cluster.store_objects(paths, b"second")
        restarted_node.stop(signal.SIGTERM)
        assert restarted_node.process.returncode == 0
        has_warning = "needs all other replicas" in restarted_node.log_file.read_text()
        time.sleep(1)
        set_sync_latency("0")
        restarted_node.start()

        def list_blocked_groups():
            return [group for group in cluster.get_status()["groups"] if group["leader"] is None]

        poll_until(lambda: restarted_node.is_ready() and not list_blocked_groups(), 30)
        blocked = list_blocked_groups()
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        return not blocked, (
            f"after the restart: blocked_group_count={len(blocked)} of 33, "
            f"failed_get_count={failure_count} "
            f"of {len(paths)}, shutdown_warning={has_warning}, "
            f"waiting_for={blocked[0]['waiting_for'] if blocked else []}"
        )


run_case(check_restart)
