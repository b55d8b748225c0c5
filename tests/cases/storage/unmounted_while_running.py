"""A working disk is unmounted with `umount --lazy` below its running node, and uploads continue.

Expected: the node keeps using the disk or treats it as failed. It writes nothing into the empty
mount point, and `status` is not healthy while fragments are missing. `--control` leaves it mounted.
"""

import time

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
    run_fsck,
)
from support import KIB, Cluster


def check_behaviour(directory, stack):
    disk = mount_storage_disks(directory, stack, 7)[0]
    flags = ["--shards=4", "--storage-nodes=7", "--index-args=--repair-delay 5s"]
    cluster = Cluster(directory / "cluster", *flags, "--storage-args=--group-size 4MiB")
    client = create_retrying_client(stack.enter_context(cluster))
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"before/{index}" for index in range(200)], 200 * KIB)
    if not IS_CONTROL:
        disk.unmount("--lazy")
    for second in range(40):
        put_objects(client, [f"after/{second}/{index}" for index in range(8)], 200 * KIB)
        time.sleep(1)
    paths = [] if disk.is_mounted() else disk.mount_point.glob("*.group")
    stray_bytes = sum(path.stat().st_size for path in paths)
    status = cluster.get_status()
    missing_count = run_fsck(cluster, "--check-only")["missing_fragment_count"]
    message = (
        f"health={status['health']} survives={status['tolerated_storage_failures']}; fsck "
        f"missing_fragment_count={missing_count}; {stray_bytes} bytes of groups in the mount point"
    )
    return stray_bytes == 0 and (missing_count == 0 or status["health"] != "healthy"), message


run_case(check_behaviour)
