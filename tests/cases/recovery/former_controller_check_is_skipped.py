"""As former_controller_replaces_archive.py, but the storage nodes are down too, and are started
after `recover-quorum`. The command must not continue from the replaced replica.

`--repeat` keeps them running, adds two empty index nodes after the refusal, and repeats the
command. `--control` only keeps them running.
"""

import os
import sys
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)

IS_REPEATED = "--repeat" in sys.argv


def find_violation():
    with Cluster(index_count=4, role_keys={"index": {"replace_delay": "5s"}}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="older"))
        time.sleep(3)
        former_holder = min(cluster.list_voters()[0])
        cluster.stop_nodes(former_holder)
        wait_until(
            lambda: all(
                len(names) == 3 and former_holder not in names for names in cluster.list_voters()
            )
        )
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"photo-{number}": os.urandom(500) for number in range(40)}
        put_objects(client, "photos", bodies)
        # This waits for the archive.
        wait_until(lambda: cluster.run_admin("reclaim", check=False).returncode == 0)
        cluster.destroy_nodes(*cluster.list_running("index"))
        if not IS_CONTROL and not IS_REPEATED:
            cluster.stop_nodes(*cluster.storage_names)
        cluster.start_nodes(former_holder)
        time.sleep(3)
        result = cluster.run_recovery("recover-quorum", check=False)
        if IS_REPEATED:
            cluster.start_nodes("index-4", "index-5")
            time.sleep(15)
            result = cluster.run_recovery("recover-quorum", check=False)
        print_progress(f"recover-quorum exits with {result.returncode}: {result.output[-130:]}")
        if not cluster.list_running("storage"):
            cluster.spawn_nodes(*cluster.storage_names)
        time.sleep(10)
        cluster.destroy_nodes(*cluster.list_running("index"))
        cluster.restore_index()
        results = read_objects(client, "photos", bodies)
        lost_count = sum(results[key] != body for key, body in bodies.items())
        return lost_count > 0, f"{lost_count} of {len(bodies)} objects are lost after the restore"


run_case(find_violation)
