"""An index node that a gateway cannot reach gives up its leaderships (docs/operations.md).

Cuts one index node from the rack that has the gateway and the controller's leader, in both
directions. The third index node reaches everything. --control cuts the node only from the
gateway.
"""

import time

from harness import Cluster, run_case, wait_until


def check_partition(is_control):
    with Cluster(gateway_count=1, init_arguments=["--shards=12"]) as cluster:
        paths = [f"/photos/{index}" for index in range(96)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"photo")

        def list_leaders():
            return [group["leader"] for group in cluster.get_status()["groups"]]

        wait_until(lambda: len(set(list_leaders())) == 3)
        time.sleep(5)
        name = list_leaders()[0]
        leader, node, _ = sorted(cluster.index_nodes, key=lambda node: node.name != name)
        rack = cluster.gateways + ([] if is_control else [leader])
        cluster.cut_links([link for other in rack for link in ((other, node), (node, other))])
        start_time, failures = time.monotonic(), {}
        time.sleep(8)
        while (elapsed_seconds := round(time.monotonic() - start_time)) < 60:
            responses = cluster.send_requests("GET", paths)
            if failure_count := sum(status != 200 for status, _ in responses):
                failures[elapsed_seconds] = failure_count
            time.sleep(0.5)
        return not failures, f"failed GETs of 96, by seconds after cutting {node.name}: {failures}"


run_case(check_partition)
