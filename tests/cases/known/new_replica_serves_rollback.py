"""A rolled-back shard must refuse requests, also on a replica that is created after the rollback.

The storage nodes restart after the index directories were copied. The index is reverted, and the
storage nodes report that. Then an empty index node joins, and gets replicas and leaderships.
--control adds no node. With --keep-storage the storage nodes never restart.
"""

import collections
import signal
import subprocess
import sys
import time

from known_support import create_bodies, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    read_object,
    run_case,
)


def find_violation():
    with Cluster(shard_count=8) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(3)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        restarted_names = [] if "--keep-storage" in sys.argv else cluster.storage_names
        cluster.stop_nodes(*restarted_names)
        cluster.start_nodes(*restarted_names)
        bodies = create_bodies("later", 32)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        cluster.stop_nodes(*restarted_names)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.spawn_nodes(*restarted_names)
        cluster.start_nodes(*cluster.index_names)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.spawn_nodes("index-3")
        counts = collections.Counter()
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline and counts["NoSuchKey"] < 20:
            answers = map_concurrently(lambda x: read_object(client, "photos", x, 0), bodies, 32)
            counts.update(answer if isinstance(answer, str) else "body" for answer in answers)
        status = cluster.get_status()
        print_progress([group["leader"] for group in status["groups"]], status["problems"])
        return counts["NoSuchKey"] > 0, f"GETs of acknowledged objects: {dict(counts)}"


run_case(find_violation)
