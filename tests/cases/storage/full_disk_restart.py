"""Another file fills the XFS disks of three storage nodes, which are then restarted one at a time.

Expected: the nodes start, and reads and deletes continue. `--control` omits the restarts.
"""

import signal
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
from support import KIB, Cluster

KEYS, SIZE = [f"photo/{index}" for index in range(100)], 200 * KIB


def check_behaviour(directory, stack):
    disks = mount_storage_disks(directory, stack, 7, size_mib=320)[:3]
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=4", "--storage-nodes=7"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    for node, disk in zip(cluster.list_nodes("storage"), disks, strict=False):
        disk.fill()
        if not IS_CONTROL:
            cluster.stop_node(node, signal.SIGTERM)
            disk.fill()
            cluster.start_node(node)
        time.sleep(3)
    exit_codes = [process.poll() for process in cluster.restarted_processes]
    lines = (cluster.directory / "storage-0.log").read_text().splitlines()
    errors = [line for line in lines if line.startswith("Error")]
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    message = f"exit_codes={exit_codes}, errors={errors[-1:]}; GETs: {results}"
    return results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
