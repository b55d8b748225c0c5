"""A restore must refuse a mirror without which the cluster has run.

The cluster runs without its mirror, writes, deletes and reclaims. The index and the storage nodes'
archive files are then lost, which is the case that a mirror is for, and the old mirror is named
again. --control keeps the archive files.
"""

import os
import time

from known_support import (
    count_read_results,
    create_bodies,
    create_bucket,
    create_mirror,
    delete_objects,
    restart_index_nodes,
)
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster(role_keys={"storage": {"group_size": "1MiB"}}) as cluster:
        mirror = create_mirror(cluster)
        cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        client = cluster.create_cluster()
        create_bucket(client)
        deleted, later = create_bodies("deleted", 50), create_bodies("later", 50)
        put_objects(client, "photos", deleted)
        time.sleep(3)
        mirror.rename(f"{mirror}.unmounted")
        cluster.role_keys["index"] = {}
        restart_index_nodes(cluster)
        put_objects(client, "photos", later)
        delete_objects(client, deleted)
        cluster.run_admin("reclaim")
        cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        if not IS_CONTROL:
            cluster.stop_nodes(*cluster.processes)
            for name in cluster.storage_names:
                paths = [
                    path
                    for path in (cluster.directory / name).rglob("*")
                    if "archive" in str(path) and path.is_file()
                ]
                assert paths, os.listdir(cluster.directory / name)
                for path in paths:
                    path.unlink()
        cluster.stop_nodes(*cluster.processes)
        os.rename(f"{mirror}.unmounted", mirror)
        try:
            print_progress(cluster.restore_index("--from-mirror"))
        except AssertionError as error:
            if "--from-mirror" not in str(error):
                raise
            return False, f"the restore is refused: {str(error)[-250:]}"
        return (
            True,
            f"the restore succeeds; later objects: {count_read_results(client, later)}; "
            f"deleted objects: {count_read_results(client, deleted)}",
        )


run_case(find_violation)
