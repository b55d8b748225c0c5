"""After existing storage nodes get rack labels, stopping a node that "may stop" must fail no GET.

Twelve nodes become four racks. --control writes the objects after the labels are set.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases import IS_CONTROL, LocalCluster, read_object, run_case

OBJECTS = {f"photo-{index}": os.urandom(100_000) for index in range(300)}


def write_objects(client):
    for key, body in OBJECTS.items():
        client.put_object(Bucket="photos", Key=key, Body=body)


def check_stop_advice(directory):
    with LocalCluster(directory, "--storage-nodes=12", "--gateways=1", "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 3})
        client.create_bucket(Bucket="photos")
        if not IS_CONTROL:
            write_objects(client)
        nodes = cluster.list_nodes("storage")
        for index, node in enumerate(nodes):
            cluster.restart_node(node, f"--rack=rack-{index // 3}")
        cluster.wait_until_healthy()
        time.sleep(2)
        if IS_CONTROL:
            write_objects(client)
        # `scrub` and `fsck` would start the repair themselves, so neither runs before the verdict.
        status = cluster.get_status()
        summary = f"{status['health']}, survives {status['tolerated_storage_failures']} racks"
        stopped_count = 0
        for node in nodes[:3]:
            report = next(
                entry for entry in cluster.get_status()["nodes"] if entry["name"] == node["name"]
            )
            if report["stop_risk"] is None:
                cluster.stop_node(node, signal.SIGTERM)
                stopped_count += 1
                time.sleep(7)
        with ThreadPoolExecutor(10) as pool:
            bodies = list(pool.map(lambda key: read_object(client, "photos", key), OBJECTS))
        errors = [
            body
            for body, expected in zip(bodies, OBJECTS.values(), strict=False)
            if body != expected
        ]
        return (
            stopped_count > 0 and not errors,
            f"{summary}; {stopped_count} nodes of one rack could stop; then {len(errors)} of "
            f"{len(bodies)} GETs failed {set(errors)}",
        )


run_case(check_stop_advice)
