"""A drain moves every replica off an index node, also if the node does not answer.

Trigger: no node can connect to index-0, whose own connections work. --control cuts those too.
"""

import time

from harness import Cluster, run_case


def check_drain(is_control):
    with Cluster(
        4, index_arguments=["--replace-delay=5s"], init_arguments=["--shards=8"], gateway_count=1
    ) as cluster:
        paths, target = [f"/photos/key-{number}" for number in range(64)], cluster.index_nodes[0]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, b"first")
        others = cluster.nodes[1:]
        cluster.cut_links(
            [(node, target) for node in others] + [(target, node) for node in others if is_control]
        )
        cluster.index_nodes.remove(target)
        time.sleep(7)
        result = cluster.run_command("admin", "drain", "index-0", timeout_seconds=60)
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        return result.returncode == 0, (
            f"drain exit_code={result.returncode} {result.stderr[-200:]!r}, "
            f"problems={cluster.get_status()['problems']}, failed_get_count={failure_count}"
        )


run_case(check_drain)
