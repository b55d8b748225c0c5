"""A rollback must be detected, also if the whole archive is on nodes that the old map lacks.

The index directories are copied, three storage nodes join, and the first three are drained. The
index is then reverted while the added nodes are down, and a restore must return the later objects.
--read instead checks that no later object is reported as missing before the added nodes start.
--control keeps the added nodes running, and drains no node.
"""

import collections
import signal
import subprocess
import sys
import time

from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    put_objects,
    read_object,
    run_case,
)


def find_violation():
    with Cluster(storage_count=3) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        time.sleep(3)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        added_names = [f"storage-{number}" for number in range(3, 6)]
        cluster.start_nodes(*added_names)
        for name in [] if IS_CONTROL else cluster.storage_names:
            cluster.run_admin("drain", name)
        bodies = create_bodies("later", 20)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        stopped_names = [] if IS_CONTROL else added_names
        cluster.stop_nodes("gateway-0", *cluster.index_names, *stopped_names)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.start_nodes(*cluster.index_names, "gateway-0")
        if "--read" in sys.argv:
            answers = map_concurrently(
                lambda key: read_object(client, "photos", key, 8), bodies, 20
            )
            answers = collections.Counter(x if isinstance(x, str) else "body" for x in answers)
            return "NoSuchKey" in answers, f"after the revert: {dict(answers)}"
        time.sleep(12)
        cluster.spawn_nodes(*stopped_names)
        time.sleep(3)
        cluster.restore_index(storage_names=cluster.storage_names + added_names)
        results = count_read_results(client, bodies)
        assert results.keys() <= {"correct", "NoSuchKey"}, results
        return "NoSuchKey" in results, f"after a restore: {results}"


run_case(find_violation)
