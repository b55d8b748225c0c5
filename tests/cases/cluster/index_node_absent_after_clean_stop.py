"""After a SIGTERM stop of all nodes, as for an upgrade, two of three intact replicas must serve.

Trigger: index-0 does not start again. --control starts it, and kills it once the cluster is
healthy.
"""

import os
import shutil
import signal
import time

from harness import Cluster, run_case, wait_until


def check_restart(is_control):
    replica_count = int(os.environ.get("REPLICA_COUNT", "3"))
    with Cluster(
        replica_count, init_arguments=[f"--index-replicas={replica_count}"], gateway_count=1
    ) as cluster:
        paths = [f"/photos/key-{number}" for number in range(64)]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, b"first")
        for node in cluster.gateways + cluster.storage_nodes + cluster.index_nodes:
            node.stop(signal.SIGTERM)
            assert node.process.returncode == 0
        for node in cluster.nodes[0 if is_control else 1 :]:
            node.start()
        if "RETURNS_EMPTY" in os.environ:
            shutil.rmtree(cluster.nodes[0].directory)
            cluster.nodes[0].start()
        if is_control:
            wait_until(cluster.is_healthy)
            cluster.index_nodes[0].stop()
        time.sleep(30)
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        result = cluster.run_command("status")
        print((result.stdout + result.stderr)[:1200])
        if failure_count:
            addresses = ",".join(node.address for node in cluster.index_nodes if node.is_running())
            print(
                cluster.run_command(
                    "admin", "declare-intact", f"--index-nodes={addresses}", "--accept-data-loss"
                )
            )
            time.sleep(10)
            print(
                "failed_get_count after declare-intact:",
                sum(status != 200 for status, _ in cluster.send_requests("GET", paths)),
            )
        return failure_count == 0, f"after 30 s: failed_get_count={failure_count} of {len(paths)}"


run_case(check_restart)
