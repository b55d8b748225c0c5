"""The storage nodes get rack labels by a rolling restart. Two racks and the index are then lost.

Expected: the third rack restores the index, as `status` said that two racks may fail. `--control`
sets the labels from the start.
"""

import signal
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)

RACKS = "aaabbbccc"
BODIES = {f"photo/{index}": bytes([index]) * 1000 for index in range(200)}


def find_violation():
    with Cluster(storage_count=len(RACKS), shard_count=16) as cluster:
        labels = dict(zip(cluster.storage_names, ({"rack": rack} for rack in RACKS), strict=True))
        if IS_CONTROL:
            cluster.node_keys = labels
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", BODIES)
        time.sleep(3)
        cluster.node_keys = labels
        for name in cluster.storage_names:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
            cluster.start_nodes(name)
            time.sleep(1)
        wait_until(lambda: cluster.get_status()["tolerated_storage_failures"] == 2)
        cluster.run_admin("scrub")
        cluster.run_admin("fsck", "--read-data", "--strict")
        time.sleep(5)
        health = cluster.get_status()["health"]
        cluster.prepare_restore(cluster.storage_names[6:])
        flags = "--storage-nodes", cluster.join_addresses("storage")
        restore = cluster.run_recovery("restore", *flags, check=False)
        if restore.returncode:
            return True, f"health={health}, survives 2 racks; restore: {restore.output[-300:]}"
        wait_until(lambda: all(map(cluster.is_serving, cluster.list_running("storage"))))
        cluster.start_nodes("gateway-0")
        bodies = read_objects(client, "photos", list(BODIES))
        lost_count = sum(bodies[key] != body for key, body in BODIES.items())
        return lost_count > 0, f"health={health}; restored, lost_count={lost_count}"


run_case(find_violation)
