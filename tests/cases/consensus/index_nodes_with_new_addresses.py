"""The index must serve again once all its nodes run with their data and can reach one another.

Trigger: two of three index nodes crash, and return at new addresses. All nodes are then restarted
with the current addresses in --join. In the control, only one of the two has a new address.
"""

import signal

from harness import Cluster, poll_until, run_case


def check_addresses(is_control):
    with Cluster(gateway_count=1) as cluster:
        paths = [f"/photos/key-{number}" for number in range(64)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"x")
        nodes = cluster.index_nodes[:2]
        for node in nodes:
            node.stop()
        for node in nodes[:1] if is_control else nodes:
            node.port += 1000
        for node in nodes:
            node.start()

        def list_blocked_groups():
            return [group for group in cluster.get_status()["groups"] if group["leader"] is None]

        def is_serving():
            return all(node.is_ready() for node in cluster.nodes) and not list_blocked_groups()

        if not poll_until(is_serving, 20):
            for node in reversed(cluster.nodes):
                node.stop(signal.SIGTERM)
            for node in cluster.nodes:
                node.start()
            poll_until(is_serving, 30)
        blocked = list_blocked_groups()
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        return not blocked, (
            f"blocked_group_count={len(blocked)} of 33, failed_get_count={failure_count} of "
            f"{len(paths)}, "
            f"waiting_for={blocked[0]['waiting_for'] if blocked else []}"
        )


run_case(check_addresses)
