"""The file systems of three disks shut down, as after a lost link, and keep all their synced data.

Expected: `remove-unreadable` refuses, as it does while a disk is down and not lost, and every
object reads back once the disks are mounted again. `--control` also kills the three nodes.
"""

import time

from disks import (
    BUCKET,
    IS_CONTROL,
    count_read_results,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
)
from support import KIB, Cluster, wait_until

KEYS, SIZE = [f"photo/{index}" for index in range(100)], 200 * KIB


def check_behaviour(directory, stack):
    disks = mount_storage_disks(directory, stack, 8)[:3]
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=4"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    nodes = cluster.list_nodes("storage")[: len(disks)]
    for node, disk in zip(nodes, disks, strict=False):
        disk.shut_down()
        if IS_CONTROL:
            cluster.stop_node(node)
    time.sleep(10)
    removal = cluster.run_command("admin", "remove-unreadable", "--accept-data-loss")
    for node, disk in zip(nodes, disks, strict=False):
        if not IS_CONTROL:
            cluster.stop_node(node)
        disk.unmount()
        disk.mount()
        cluster.start_node(node)
    time.sleep(3)
    wait_until(lambda: cluster.get_status()["tolerated_storage_failures"] == 2)
    results = count_read_results(client, KEYS, SIZE)
    last_line = (removal.stdout.splitlines() or removal.stderr.splitlines()[:1])[-1]
    message = f"exit={removal.returncode} {last_line!r}; GETs after the remount: {results}"
    return results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
