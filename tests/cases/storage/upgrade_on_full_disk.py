"""Three storage nodes have full disks when the cluster is upgraded.

Expected: they start, as they do on a full disk without an upgrade, and every object is readable.
Their `identity` files get format version 4, except with `--control`.
"""

import signal
import sys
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
FILE_SYSTEM = "ext4" if "--ext4" in sys.argv else "xfs"


def compute_crc32c(content):
    crc = 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def check_behaviour(directory, stack):
    disks = mount_storage_disks(directory, stack, 7, 320, FILE_SYSTEM)[:3]
    cluster = Cluster(directory / "cluster", "--shards=4", "--storage-nodes=7")
    client = create_retrying_client(stack.enter_context(cluster))
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    nodes = [node for role in ("gateway", "storage", "index") for node in cluster.list_nodes(role)]
    for node in nodes:
        cluster.stop_node(node, signal.SIGTERM)
    identities = [cluster.directory / f"storage-{index}/identity" for index in range(3)]
    current_identities = [path.read_bytes() for path in identities]
    for disk, path in zip(disks, identities, strict=True):
        if not IS_CONTROL:
            content = b"\4" + path.read_bytes()[1:-4]
            path.write_bytes(content + compute_crc32c(content).to_bytes(4, "little"))
        disk.fill()
    for node in reversed(nodes):
        cluster.start_node(node)
    time.sleep(12)
    exit_codes = [code for process in cluster.restarted_processes if (code := process.poll())]
    error = (cluster.directory / "storage-0.log").read_text().partition("Error: ")[2]
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    message = f"exit_codes={exit_codes}, error={error!r}; GETs: {results}"
    is_upgraded = [path.read_bytes() for path in identities] == current_identities
    return is_upgraded and not exit_codes and results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
