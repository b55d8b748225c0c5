"""A rollback must be detected, also if the log has grown before the leader could read the archive.

The stopped cluster's index directories are copied, and later put back. The storage nodes then start
last, while a client deletes other keys. --control starts them first.
--new-leaders then pauses one index node after another. --no-stop copies paused nodes instead.
--restart restarts all index nodes once more before the storage nodes start. With --snapshot, the
lost changes are only in snapshots. --new-replicas adds index nodes before the storage nodes start,
and checks that no shard then reports a later object as missing.
"""

import signal
import subprocess
import sys
import time

from known_support import count_read_results, create_bodies, create_bucket, delete_objects
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    read_object,
    run_case,
    wait_until,
)


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(3)
        names = list(cluster.processes)
        is_paused = "--no-stop" in sys.argv
        if is_paused:
            cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        else:
            cluster.stop_nodes(*cluster.index_names)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        if is_paused:
            cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        else:
            cluster.start_nodes(*cluster.index_names)
        bodies = create_bodies("later", 20)
        put_objects(client, "photos", bodies)
        if "--snapshot" in sys.argv:
            cluster.run_admin("reclaim")
        time.sleep(4)

        cluster.stop_nodes(*names)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.start_nodes(*cluster.index_names, "gateway-0")
        if IS_CONTROL:
            cluster.start_nodes(*cluster.storage_names)
            time.sleep(5)
        delete_objects(client, [f"other-{number}" for number in range(300)])
        for name in cluster.index_names if "--new-leaders" in sys.argv else []:
            cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(3)
            cluster.signal_nodes(signal.SIGCONT, name)
            time.sleep(1)
        if "--new-replicas" in sys.argv:
            added_names = [f"index-{number}" for number in range(3, 6)]
            cluster.start_nodes(*added_names)
            wait_until(lambda: set(added_names) <= set().union(*cluster.list_voters()))
        if "--restart" in sys.argv:
            cluster.stop_nodes(*cluster.index_names, signal_number=signal.SIGTERM)
            cluster.start_nodes(*cluster.index_names)
        if not IS_CONTROL:
            time.sleep(12)
            cluster.start_nodes(*cluster.storage_names)
        time.sleep(12)
        if "--new-replicas" in sys.argv:
            answers = map_concurrently(
                lambda key: read_object(client, "photos", key, 0), bodies, 20
            )
            missing_count = answers.count("NoSuchKey")
            return missing_count > 0, f"{missing_count} of {len(bodies)} later objects are missing"
        print_progress(cluster.get_status()["problems"])
        print_progress(sorted({path.name[:19] for path in cluster.directory.glob("*/*rollback*")}))
        print_progress("reclaim:", cluster.run_admin("reclaim", check=False).output[-300:])
        print_progress(cluster.restore_index()[:300])
        print_progress("fsck:", cluster.run_admin("fsck", check=False).output[-300:])
        results = count_read_results(client, bodies)
        return results != {"correct": len(bodies)}, f"after a restore from the archive: {results}"


run_case(find_violation)
