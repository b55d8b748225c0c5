"""`recover-quorum` must keep a survivor's last entries, if the archive ends among them.

The storage nodes are down. The followers are paused while the leader appends deletions, so it
crashes before it learns of their commit. The other two index nodes are lost while the new leader
archives those deletions.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import Cluster, retry_request, run_case


def list_keys(client):
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="filler")
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def find_violation():
    with Cluster(shard_count=1) as cluster:

        def list_change_files():
            paths = cluster.directory.glob("storage-*/index-0001-changes-*")
            return {path for path in paths if path.stat().st_size > 0}

        def delete_keys(start):
            request = {"Objects": [{"Key": key} for key in keys[start : start + 150]]}
            client.delete_objects(Bucket="filler", Delete=request)

        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        cluster.fill_index(1500)
        keys = list_keys(client)
        time.sleep(3)
        cluster.stop_nodes(*cluster.storage_names, signal_number=signal.SIGTERM)
        time.sleep(2)
        survivor = cluster.get_status()["groups"][1]["leader"]
        lost_names = [name for name in cluster.index_names if name != survivor]
        cluster.signal_nodes(signal.SIGSTOP, *lost_names)
        with ThreadPoolExecutor(10) as pool:
            for start in range(0, len(keys), 150):
                pool.submit(delete_keys, start)
            time.sleep(0.7)
            cluster.signal_nodes(signal.SIGSTOP, survivor)
            # Its retries would add deletions that the survivor lacks.
            cluster.stop_nodes("gateway-0")
            cluster.signal_nodes(signal.SIGCONT, *lost_names)
            time.sleep(0.5)
            cluster.stop_nodes(survivor)
        cluster.start_nodes("gateway-0")
        time.sleep(3)
        remaining_count = len(retry_request(lambda: list_keys(client)))
        old_files = list_change_files()
        cluster.spawn_nodes(*cluster.storage_names)
        deadline = time.monotonic() + 20
        while not list_change_files() - old_files:
            assert time.monotonic() < deadline, "the archive does not continue"
        cluster.destroy_nodes(*lost_names)
        cluster.start_nodes(survivor)
        time.sleep(4)
        output = cluster.run_recovery("recover-quorum").output
        returned_count = len(retry_request(lambda: list_keys(client))) - remaining_count
        # A request that reached only a paused follower is in no source, and may be lost.
        is_from_archive = "shard 0: the archive is newer" in output
        return is_from_archive and returned_count > 0, (
            f"{returned_count} of {len(keys) - remaining_count} deleted objects have returned; "
            f"is_from_archive={is_from_archive}"
        )


run_case(find_violation)
