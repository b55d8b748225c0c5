"""`recover-quorum` must keep every change that a survivor has received.

Objects are deleted while the storage nodes are down, so the archive lags. The shard's leader, which
has all deletions, crashes. The storage nodes return, and the other two index nodes are lost while
the new leader catches the archive up. --control loses them before the storage nodes return.
"""

import signal
import time

from recovery_cluster import IS_CONTROL, Cluster, print_progress, retry_request, run_case


def list_keys(client):
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="filler")
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def find_violation():
    with Cluster(shard_count=1) as cluster:

        def list_change_files():
            paths = cluster.directory.glob("storage-*/index-0001-changes-*")
            return {path for path in paths if path.stat().st_size > 0}

        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        cluster.fill_index(3000)
        keys = list_keys(client)
        time.sleep(3)
        cluster.stop_nodes(*cluster.storage_names, signal_number=signal.SIGTERM)
        for start in range(0, len(keys), 250):
            request = {"Objects": [{"Key": key} for key in keys[start : start + 250]]}
            assert "Errors" not in client.delete_objects(Bucket="filler", Delete=request)
        time.sleep(2)
        survivor = cluster.get_status()["groups"][1]["leader"]
        cluster.stop_nodes(survivor)
        time.sleep(2)
        lost_names = cluster.list_running("index")
        if not IS_CONTROL:
            old_files = list_change_files()
            cluster.spawn_nodes(*cluster.storage_names)
            deadline = time.monotonic() + 20
            while not list_change_files() - old_files:
                assert time.monotonic() < deadline, "the archive does not continue"
        cluster.destroy_nodes(*lost_names)
        if IS_CONTROL:
            cluster.spawn_nodes(*cluster.storage_names)
        cluster.start_nodes(survivor)
        time.sleep(4)
        print_progress(cluster.run_recovery("recover-quorum").output)
        returned_count = len(retry_request(lambda: list_keys(client)))
        return returned_count > 0, f"{returned_count} of {len(keys)} deleted objects have returned"


run_case(find_violation)
