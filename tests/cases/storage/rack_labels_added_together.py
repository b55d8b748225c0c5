"""The storage nodes of a cluster with objects get rack labels, in one restart of all of them.

Expected: the racks that `status` says may fail can fail. `--control` starts them one at a time.
"""

import signal
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    count_read_results,
    create_retrying_client,
    put_objects,
    run_case,
    run_fsck,
)
from support import KIB, Cluster, wait_until

KEYS, SIZE = [f"photo/{index}" for index in range(100)], 200 * KIB
RACKS = "aabbcdefg"


def check_behaviour(directory, stack):
    flags = ["--shards=4", f"--storage-nodes={len(RACKS)}"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    nodes, index_nodes = cluster.list_nodes("storage"), cluster.list_nodes("index")
    for node in nodes + index_nodes:
        cluster.stop_node(node, signal.SIGTERM)
    # This is the order of the documented upgrade. The storage nodes wait for the index's election.
    for node in index_nodes:
        cluster.start_node(node)
    for node, rack in zip(nodes, RACKS, strict=True):
        node["command"].append(f"--rack={rack}")
        cluster.start_node(node)
        time.sleep(3 if IS_CONTROL else 0)
    time.sleep(15)
    wait_until(lambda: cluster.get_status()["health"] == "healthy")
    status = cluster.get_status()
    misplaced_count = run_fsck(cluster, "--check-only")["misplaced_fragment_count"]
    failed_racks = "ab"[: status["tolerated_storage_failures"]]
    for node, rack in zip(nodes, RACKS, strict=True):
        if rack in failed_racks:
            cluster.stop_node(node)
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    message = (
        f"health={status['health']}, survives {len(failed_racks)} racks, "
        f"misplaced_fragment_count={misplaced_count}; GETs without those racks: {results}"
    )
    return results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
