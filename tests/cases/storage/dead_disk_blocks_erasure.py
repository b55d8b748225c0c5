"""One of a node's two disks dies, and its fragments are rebuilt. The node keeps running.

Expected: `reclaim` succeeds, and an erasure finishes and names the node as not reached.
`--control` restarts the node, which then runs without that disk.
"""

import contextlib
import json
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    LoopDisk,
    create_retrying_client,
    get_disk_status,
    put_objects,
    run_case,
)
from support import KIB, Cluster, wait_until


def check_behaviour(directory, stack):
    mount_point = directory / "cluster/storage-0/disk-0"
    disk = stack.enter_context(LoopDisk(directory / "disk.img", mount_point, 3000))
    flags = ["--shards=16", "--storage-nodes=4", "--disks-per-node=2"]
    flags += ["--index-args=--repair-delay 5s"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"user-{index % 2}/{index}" for index in range(100)], 100 * KIB)
    wait_until(lambda: any(mount_point.glob("*-snapshot-*.archive")))
    disk.shut_down()

    def get_disk_state():
        status = cluster.get_status()
        disks = (get_disk_status(status, "storage-0", index) for index in range(2))
        return next(disk["state"] for disk in disks if disk["directory"] == str(mount_point))

    put_objects(client, [f"user-2/{index}" for index in range(100)], 100 * KIB)
    wait_until(lambda: get_disk_state() == "evacuated")
    if IS_CONTROL:
        node = cluster.list_nodes("storage")[0]
        cluster.stop_node(node)
        cluster.start_node(node)
    time.sleep(5)
    erase = cluster.run_command("admin", "erase", f"{BUCKET}/user-0/", "--no-wait", "--deadline=0s")
    erasure_id = json.loads(erase.stdout)["id"]
    reclaim = cluster.run_command("admin", "reclaim")

    def get_erasure_state():
        return json.loads(cluster.run_command("admin", "get-erasure", erasure_id).stdout)["state"]

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_erasure_state() == "erased", 40)
    state, status = get_erasure_state(), cluster.get_status()
    message = (
        f"reclaim exit={reclaim.returncode} {reclaim.stderr[-130:]!r}; the erasure is {state}; "
        f"health={status['health']} {status['problems']}"
    )
    return reclaim.returncode == 0 and state == "erased", message


run_case(check_behaviour)
