"""A node with a corrupt store must keep its files until the other index nodes are healthy.

Trigger: one bit of a table file of index-1 is flipped. While index-0 is down, clients overwrite
objects. Then index-0 returns with its data, and every shard must serve again.
"""

import signal
import time

from harness import Cluster, poll_until, run_case, wait_until


def check_departure(is_control):
    with Cluster(init_arguments=["--shards=8"], gateway_count=1) as cluster:
        down_node, damaged_node, healthy_node = cluster.index_nodes
        paths = [f"/photos/key-{number}" for number in range(2000)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        # This flushes the rows to table files, and postpones the next verification by 15 days.
        for command in ("reclaim", "scrub"):
            cluster.run_command("admin", command).check_returncode()
        damaged_node.stop(signal.SIGTERM)
        if not is_control:
            path = max(
                (damaged_node.directory / "store").glob("*.sst"),
                key=lambda path: path.stat().st_size,
            )
            content = bytearray(path.read_bytes())
            content[len(content) * 45 // 100] ^= 1
            path.write_bytes(content)
        damaged_node.start()
        wait_until(lambda: damaged_node.is_ready() and cluster.is_healthy())
        down_node.stop()
        time.sleep(2)
        # This moves all leaderships to index-1, so that it leads the shard of the damaged block.
        healthy_node.stop(signal.SIGTERM)
        healthy_node.start()
        wait_until(healthy_node.is_ready)

        def has_left():
            return any(damaged_node.directory.glob("damaged-*"))

        for start_index in range(0, len(paths), 32):
            if not has_left():
                cluster.send_requests(
                    "PUT", paths[start_index // 32 :: len(paths) // 32], b"second"
                )
        time.sleep(5)
        has_left_early = has_left()
        down_node.start()

        def list_blocked_groups():
            return [group for group in cluster.get_status()["groups"] if group["leader"] is None]

        poll_until(lambda: down_node.is_ready() and not list_blocked_groups(), 40)
        blocked = list_blocked_groups()
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths[:64]))
        return not has_left_early and not blocked, (
            f"files_moved_while_a_peer_was_down={has_left_early}; with all three running: "
            f"blocked_group_count={len(blocked)} of 9, "
            f"failed_get_count={failure_count} of 64, "
            f"waiting_for={blocked[0]['waiting_for'] if blocked else []}"
        )


run_case(check_departure)
