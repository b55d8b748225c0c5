"""`status` must report an index node whose mirror differs from the others'.

After 80 s of uptime, index-0 is restarted without its archive_mirror key. Its shards then free
bytes without the mirror. --control restarts it in the cluster's first seconds.
"""

import time

from known_support import (
    create_bodies,
    create_bucket,
    create_mirror,
    describe_status,
    restart_index_nodes,
)
from recovery_cluster import IS_CONTROL, Cluster, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        cluster.role_keys["index"] = {"archive_mirror": str(create_mirror(cluster))}
        client = cluster.create_cluster()
        create_bucket(client)
        time.sleep(0 if IS_CONTROL else 80)
        cluster.role_keys["index"] = {}
        restart_index_nodes(cluster, ["index-0"])
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and "mirror" not in (status := describe_status(cluster)):
            put_objects(client, "photos", create_bodies("photo", 10, 100))
            time.sleep(2)
        return (
            "mirror" not in status,
            f"{time.monotonic() - deadline + 60:.0f} s after the restart, status is {status}",
        )


run_case(find_violation)
