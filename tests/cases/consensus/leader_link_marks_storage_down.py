"""A fault of one index node's outgoing connections must not stop the uploads (O7; 0.4.0 kept
them).

Drops the packets of the connections that the controller's leader opens to one storage node
(with --all, to all). Heartbeats, gateways and the other index nodes are unaffected. --control
cuts a follower's connections instead.
"""

import sys
import time
from collections import Counter

from harness import Cluster, run_case


def check_uploads(is_control):
    options = {"index_arguments": ["--repair-delay=5s"], "init_arguments": ["--shards=4"]}
    with Cluster(gateway_count=1, **options) as cluster:
        cluster.store_objects(["/photos"], b"")
        body, paths = b"x" * 300_000, [f"/photos/{index}" for index in range(16)]
        cluster.store_objects(paths, body)
        time.sleep(10)
        leader = cluster.get_status()["groups"][0]["leader"]
        source = next(node for node in cluster.index_nodes if (node.name == leader) != is_control)
        targets = cluster.storage_nodes[: None if "--all" in sys.argv else 1]
        cluster.cut_links([(source, target) for target in targets])
        time.sleep(35)
        statuses = {
            method: Counter(status for status, _ in cluster.send_requests(method, paths, data))
            for method, data in (("GET", None), ("PUT", body))
        }
        status = cluster.get_status()
        is_serving = all(set(counts) == {200} for counts in statuses.values())
        return is_serving and status["health"] != "unavailable", (
            f"35 s after cutting {source.name}: {statuses}; the leader was {leader}, and is "
            f"{status['groups'][0]['leader']}; {status['health']}: {status['problems']}"
        )


run_case(check_uploads)
