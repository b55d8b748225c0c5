"""A dead index node's replicas move after --replace-delay, if another index node can take them.

Trigger: one of two new index nodes has a nearly full disk. --control leaves it empty.
"""

import json
import os
import time

from harness import Cluster, poll_until, run, run_case


def check_replacement(is_control):
    with Cluster(
        gateway_count=1, index_arguments=["--replace-delay=5s"], init_arguments=["--shards=8"]
    ) as cluster:
        paths = [f"/photos/{os.urandom(480).hex()}" for _ in range(4000)]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, b"first")
        cluster.index_nodes[0].stop()
        time.sleep(11)
        full_node, spare_node = cluster.create_index_node(), cluster.create_index_node()
        full_node.create_disk("tmpfs", 256)
        if not is_control:
            run(
                "fallocate",
                "-l",
                f"{(256 << 10) - int(os.environ.get('FREE_KIB', '1024'))}K",
                full_node.directory / "lost+found",
            )
        full_node.start()
        spare_node.start()

        def count_dead_voters():
            cluster_map = json.loads(cluster.run_command("admin", "show-map").stdout)
            names = {
                node_id: node.get("descriptor", node)["name"]
                for node_id, node in cluster_map["nodes"].items()
            }
            return sum(
                names[str(node_id)] == "index-0"
                for voters in cluster_map["groups"]
                for node_id in voters
            )

        started_at = time.monotonic()
        is_replaced = poll_until(lambda: time.sleep(1) or count_dead_voters() == 0, 70)
        print(cluster.get_status()["problems"], full_node.log_file.read_text()[-500:])
        return is_replaced, (
            f"after {time.monotonic() - started_at:.0f} s: index-0 is a voter of "
            f"{count_dead_voters()} of 9 groups; "
            f"exit_codes={[node.process.poll() for node in (full_node, spare_node)]}"
        )


run_case(check_replacement)
