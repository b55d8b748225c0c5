"""A restore must accept a mirror that has the release of every freed byte.

A mirror is added to a cluster without writes, and catches up. It then fails, an index node crashes,
and a few objects are written. Reclamation waits throughout. The index is lost, and the mirror
returns. --control has the mirror from the start.
"""

import os
import time

from known_support import (
    count_read_results,
    create_bodies,
    create_bucket,
    create_mirror,
    restart_index_nodes,
)
from recovery_cluster import IS_CONTROL, Cluster, put_objects, run_case, wait_until


def find_violation():
    with Cluster() as cluster:
        mirror = create_mirror(cluster)
        if IS_CONTROL:
            cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("photo", 50)
        put_objects(client, "photos", bodies)
        time.sleep(3)
        cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        restart_index_nodes(cluster)
        time.sleep(10)
        wait_until(lambda: cluster.get_status()["health"] == "healthy")
        assert len(list((mirror / "index-archive").iterdir())) == cluster.shard_count + 1
        mirror.rename(f"{mirror}.unmounted")
        cluster.stop_nodes("index-0")
        put_objects(client, "photos", create_bodies("unmirrored", 20))
        time.sleep(3)
        cluster.stop_nodes(*cluster.processes)
        os.rename(f"{mirror}.unmounted", mirror)
        try:
            cluster.restore_index("--from-mirror")
        except AssertionError as error:
            if "--from-mirror" not in str(error):
                raise
            return True, f"the restore is refused: {str(error).rpartition('): ')[2]}"
        results = count_read_results(client, bodies)
        return results != {"correct": len(bodies)}, f"the restore succeeds: {results}"


run_case(find_violation)
