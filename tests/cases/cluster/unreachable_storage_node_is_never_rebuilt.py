"""A storage node that nobody can reach must be rebuilt after --repair-delay, or by a drain.

Trigger: no node can connect to storage-0, whose own connections work. --control cuts those too.
"""

import json
import os
import time

from harness import Cluster, run, run_case, wait_until


def check_rebuild(is_control):
    with Cluster(
        index_arguments=["--repair-delay=5s"], init_arguments=["--shards=8"], gateway_count=1
    ) as cluster:
        for number in (3, 4):
            cluster.create_node("storage", f"storage-{number}").start()
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes) and cluster.is_healthy())
        paths, target = [f"/photos/key-{number}" for number in range(200)], cluster.storage_nodes[0]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, os.urandom(1000))
        others = [node for node in cluster.nodes if node is not target]
        cluster.cut_links(
            [(node, target) for node in cluster.nodes]
            + [(target, node) for node in others if is_control]
        )
        run("nft", f"add rule inet faults output tcp dport {target.port} drop")
        time.sleep(50)
        cluster_map = json.loads(cluster.run_command("admin", "show-map").stdout)
        node_id = next(
            key
            for key, node in cluster_map["nodes"].items()
            if node.get("descriptor", node)["name"] == target.name
        )
        state = next(
            disk["state"]
            for disk in cluster_map["disks"].values()
            if str(disk["node_id"]) == node_id
        )
        problems = cluster.get_status()["problems"]
        exit_code = cluster.run_command(
            "admin", "drain", target.name, timeout_seconds=45
        ).returncode
        return (
            state.lower() != "active" and exit_code == 0,
            f"after 50 s: disk state={state}, problems={problems}; drain exit_code={exit_code}",
        )


run_case(check_rebuild)
