"""The storage nodes of a cluster with objects get rack labels, by a rolling restart.

Expected: the nodes move the fragments to distinct racks without a command, and two racks can fail
as soon as `status` says so. `--control` sets the labels before the uploads.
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
)
from support import KIB, Cluster, wait_until

KEYS, SIZE = [f"photo/{index}" for index in range(100)], 200 * KIB
RACKS = "aabbcdefg"


def set_rack_labels(cluster):
    """Returns whether every node accepted its label."""
    for node, rack in zip(cluster.list_nodes("storage"), RACKS, strict=False):
        cluster.stop_node(node, signal.SIGTERM)
        node["command"].append(f"--rack={rack}")
        cluster.start_node(node)
        time.sleep(1)
    return all(process.poll() is None for process in cluster.restarted_processes)


def check_behaviour(directory, stack):
    flags = ["--shards=4", f"--storage-nodes={len(RACKS)}"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    if IS_CONTROL:
        assert set_rack_labels(cluster)
        wait_until(lambda: cluster.get_status()["health"] == "healthy")
    put_objects(client, KEYS, SIZE)
    if not IS_CONTROL:
        assert set_rack_labels(cluster)
    deadline = time.monotonic() + 120
    # `scrub` and `fsck` would start the repair themselves, so neither runs before the verdict.
    status = cluster.get_status()
    while status["tolerated_storage_failures"] < 2 and time.monotonic() < deadline:
        time.sleep(0.2)
        status = cluster.get_status()
    failed_racks = "ab"[: status["tolerated_storage_failures"]]
    for node, rack in zip(cluster.list_nodes("storage"), RACKS, strict=False):
        if rack in failed_racks:
            cluster.stop_node(node)
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    message = (
        f"health={status['health']}, survives {len(failed_racks)} racks; "
        f"GETs without those racks: {results}"
    )
    return failed_racks == "ab" and results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
