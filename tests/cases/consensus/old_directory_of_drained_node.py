"""An index node that holds no replica must not serve old rows when it returns with an old
directory.

Trigger: with one replica per shard, index-0 is drained, and later starts from a copy of its
directory that predates the drain, together with a gateway.
The control restarts it with its current directory.
"""

import shutil
import signal
import time

from harness import Cluster, poll_until, run_case, wait_until


def check_old_directory(is_control):
    with Cluster(
        1, init_arguments=["--index-replicas=1", "--shards=8"], gateway_count=1
    ) as cluster:
        drained_node, gateway = cluster.index_nodes[0], cluster.gateways[0]
        paths = [f"/photos/key-{number}" for number in range(64)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        drained_node.stop(signal.SIGTERM)
        old_directory = shutil.copytree(drained_node.directory, cluster.directory / "old")
        drained_node.start()
        current_node = cluster.create_index_node()
        current_node.start()
        wait_until(lambda: cluster.run_command("admin", "drain", drained_node.name).returncode == 0)
        cluster.store_objects(paths, b"second")
        time.sleep(2)
        drained_node.stop(signal.SIGTERM)
        if not is_control:
            shutil.rmtree(drained_node.directory)
            old_directory.rename(drained_node.directory)
        # Both nodes keep the --join with which they first started.
        cluster.format_seeds = lambda: drained_node.address
        gateway.stop(signal.SIGTERM)
        # Until the node is marked down, the controller can destroy its replicas before they lead.
        time.sleep(8)
        drained_node.start()
        gateway.start()
        poll_until(gateway.is_ready, 10)
        stale_counts = []
        for _ in range(12):
            stale_counts.append(cluster.send_requests("GET", paths).count((200, b"first")))
            time.sleep(1)
        return not any(
            stale_counts
        ), f"GETs of {len(paths)} that returned the overwritten bytes, each second: {stale_counts}"


run_case(check_old_directory)
