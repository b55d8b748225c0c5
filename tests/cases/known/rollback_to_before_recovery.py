"""A rollback must be detected, also if it reverts the index to before a recovery.

The index directories are copied, two nodes are lost, and `recover-quorum` runs (with --restore,
`restore`). Objects are written, and the index is reverted while the storage nodes keep running.
--control has no recovery. With --cold the storage nodes and the gateway restart with the index.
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
    print_progress,
    put_objects,
    read_object,
    run_case,
)


def find_violation():
    with Cluster() as cluster:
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
        if "--restore" in sys.argv:
            cluster.restore_index()
        elif not IS_CONTROL:
            cluster.destroy_nodes("index-1", "index-2")
            cluster.run_recovery("recover-quorum")
            cluster.start_nodes("index-1", "index-2")
        time.sleep(8)
        bodies = create_bodies("later", 32)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        other_names = [*cluster.storage_names, "gateway-0"] if "--cold" in sys.argv else []
        cluster.stop_nodes(*other_names)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.spawn_nodes(*other_names, *cluster.index_names)
        time.sleep(15)
        answers = map_concurrently(lambda key: read_object(client, "photos", key, 0), bodies, 32)
        answers = collections.Counter(x if isinstance(x, str) else "body" for x in answers)
        print_progress("after the revert:", answers, cluster.get_status()["problems"])
        print_progress(cluster.restore_index()[:200])
        results = count_read_results(client, bodies)
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
