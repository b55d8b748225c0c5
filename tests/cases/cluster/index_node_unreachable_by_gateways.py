"""Stopping a node that "may stop" fails no request; and one unreachable replica of three blocks no
shard.

Trigger: the gateway's packets to index-0 are dropped. --control drops every node's packets to and
from it.
"""

import time

from harness import Cluster, run_case


def check_requests(is_control):
    with Cluster(gateway_count=1) as cluster:
        paths, target = [f"/photos/key-{number}" for number in range(128)], cluster.index_nodes[0]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, b"first")
        links = [(node, target) for node in (cluster.nodes[1:] if is_control else cluster.gateways)]
        cluster.cut_links(
            links + ([(target, node) for node in cluster.nodes[1:]] if is_control else [])
        )
        time.sleep(45)
        counts = {
            method: sum(status != 200 for status, _ in cluster.send_requests(method, paths, b""))
            for method in ("GET", "PUT")
        }
        print(cluster.run_command("status").stdout[:1800])
        return not any(counts.values()), f"after 45 s: failure_counts={counts} of {len(paths)}"


run_case(check_requests)
