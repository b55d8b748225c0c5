"""A rollback to before `recover-quorum` must be detected, however the index nodes start.

The index directories are copied, two nodes are lost, and `recover-quorum` runs. Objects are
written, and the index is reverted while the storage nodes keep running. The index nodes start 3 s
apart, and with --together at once. --control has no recovery. Expected: no NoSuchKey at any time,
and a restore returns every object.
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
        if not IS_CONTROL:
            cluster.destroy_nodes("index-1", "index-2")
            cluster.run_recovery("recover-quorum")
            cluster.start_nodes("index-1", "index-2")
        time.sleep(8)
        bodies = create_bodies("later", 32, 1000)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        for number, name in enumerate(cluster.index_names):
            time.sleep(3 if number and "--together" not in sys.argv else 0)
            cluster.spawn_nodes(name)
        answers = collections.Counter()
        deadline = time.monotonic() + 14
        while time.monotonic() < deadline:
            results = map_concurrently(
                lambda key: read_object(client, "photos", key, 0), bodies, 32
            )
            answers.update(x if isinstance(x, str) else "body" for x in results)
            time.sleep(0.3)
        print_progress("after the revert:", str(cluster.get_status()["problems"])[:400])
        cluster.restore_index()
        results = count_read_results(client, bodies)
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
