"""Every I/O of a disk fails with EIO, while no upload reaches that disk.

Expected: `status` names the disk, and its fragments are rebuilt after --repair-delay.
`--control` keeps uploading. So does `--fuller`, but there the disk has a third of the others' free
space, in a cluster of 10 nodes.
"""

import sys
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    get_disk_status,
    mount_storage_disks,
    put_objects,
    run_case,
    run_fsck,
    run_program,
)
from support import KIB, Cluster

IS_FULLER = "--fuller" in sys.argv and not IS_CONTROL
NODE_COUNT = 10 if IS_FULLER else 7


def check_behaviour(directory, stack):
    disk = mount_storage_disks(directory, stack, NODE_COUNT)[0]
    if IS_FULLER:
        (disk.mount_point / "lost+found").mkdir()
        run_program("fallocate", "--length=1250M", disk.mount_point / "lost+found" / "filler")
    flags = ["--shards=4", f"--storage-nodes={NODE_COUNT}", "--index-args=--repair-delay 5s"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"before/{index}" for index in range(200)], 200 * KIB)

    disk.shut_down()
    for second in range(75):
        time.sleep(1)
        if IS_CONTROL or IS_FULLER:
            put_objects(client, [f"after/{second}"], 200 * KIB)
    status = cluster.get_status()
    report = run_fsck(cluster, "--check-only")
    log = (cluster.directory / "storage-0.log").read_text()
    message = (
        f"75 s after the failure: health={status['health']} problems={status['problems']} "
        f"disk={get_disk_status(status, 'storage-0')['condition']} "
        f"survives={status['tolerated_storage_failures']}; "
        f"fsck degraded_chunk_count={report['degraded_chunk_count']}; "
        f"the node logged {log.count('Input/output error')} EIO lines"
    )
    return report["degraded_chunk_count"] == 0, message


run_case(check_behaviour)
