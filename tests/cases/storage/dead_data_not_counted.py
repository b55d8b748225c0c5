"""All objects of a cluster are deleted.

Expected: within 45 s the disks free the space, or `status` reports a backlog. Default trigger: the
objects have 200 bytes. With `--restart` they have 200 KiB, and the storage nodes get SIGTERM 1 s
after the deletion and are started again. `--control` has neither trigger.
"""

import signal
import sys
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
)
from support import KIB, Cluster

HAS_RESTART = "--restart" in sys.argv and not IS_CONTROL
SIZE, OBJECT_COUNT = (200 * KIB, 600) if HAS_RESTART or IS_CONTROL else (200, 8000)


def check_behaviour(directory, stack):
    mount_storage_disks(directory, stack, 3)
    flags = ["--shards=4", "--storage-nodes=3"]
    flags += [] if "--restart" in sys.argv else ["--storage-args=--group-size 4MiB"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    objects = [{"Key": f"object/{index}"} for index in range(OBJECT_COUNT)]
    put_objects(client, [entry["Key"] for entry in objects], SIZE)

    def sum_allocated_kib():
        return sum(
            path.stat().st_blocks // 2 for path in cluster.directory.glob("storage-*/*.group")
        )

    initial_kib = sum_allocated_kib()
    for start in range(0, OBJECT_COUNT, 1000):
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects[start : start + 1000]})
    assert client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0
    if HAS_RESTART:
        time.sleep(1)
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node, signal.SIGTERM)
            cluster.start_node(node)
    time.sleep(45)
    status, final_kib = cluster.get_status(), sum_allocated_kib()
    dead_kib = sum(disk["dead_bytes"] for disk in status["maintenance"]["disks"].values()) // KIB
    message = (
        f"no object is left; groups take {final_kib} of formerly {initial_kib} KiB; "
        f"health={status['health']}, dead_bytes={dead_kib} KiB"
    )
    return final_kib <= initial_kib * 0.4 or status["health"] != "healthy", message


run_case(check_behaviour)
