"""A storage node cannot open its full disk, and is restarted every 2 s, as the package's unit does.

Expected: the node serves, or counts as down. Either way, fsck finds full redundancy soon after
--repair-delay, and another node can be drained. `--control` starts the node only once. An ext4
error makes the disk read-only (errors=remount-ro). `--xfs` fills an XFS disk instead, on which a
node sometimes starts.
"""

import signal
import subprocess
import sys
import threading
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
)
from support import KIB, Cluster

RESTART_DELAY_SECONDS = 2
FILE_SYSTEM = "xfs" if "--xfs" in sys.argv else "ext4"


def check_behaviour(directory, stack):
    disk = mount_storage_disks(directory, stack, 8, 320, FILE_SYSTEM)[0]
    flags = ["--shards=8", "--index-args=--repair-delay 5s"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"photo/{index}" for index in range(200)], 200 * KIB)
    node = cluster.list_nodes("storage")[0]
    cluster.stop_node(node, signal.SIGTERM)
    disk.raise_ext4_error() if FILE_SYSTEM == "ext4" else disk.fill()
    stop_event = threading.Event()

    def supervise_node():
        cluster.start_node(node)
        while not IS_CONTROL and not stop_event.wait(0.1):
            if cluster.restarted_processes[-1].poll() and not stop_event.wait(
                RESTART_DELAY_SECONDS
            ):
                cluster.start_node(node)

    supervisor = threading.Thread(target=supervise_node)
    supervisor.start()
    stack.callback(supervisor.join)
    stack.callback(stop_event.set)
    time.sleep(30)
    try:
        drain = cluster.run_command("admin", "drain", "storage-1", timeout_seconds=60)
        outcome = f"exit={drain.returncode}"
    except subprocess.TimeoutExpired:
        outcome = "still runs after 60 s"
    degraded_count = run_fsck(cluster, "--check-only")["degraded_chunk_count"]
    message = (
        f"start_count={len(cluster.restarted_processes)}; the disk's state is "
        f"{get_disk_status(cluster.get_status(), 'storage-0')['state']}; fsck "
        f"degraded_chunk_count={degraded_count}; the drain of another node: {outcome}"
    )
    return outcome == "exit=0" and degraded_count == 0, message


run_case(check_behaviour)
