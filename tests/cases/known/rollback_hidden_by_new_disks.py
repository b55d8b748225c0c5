"""A rollback must be detected, also if a shard's archive has moved to disks that joined later.

The index directories are copied, eight storage nodes join the four, objects are written, and
`admin reclaim` (for any periodic snapshot) rewrites the archives. The index is then reverted while
the storage nodes keep running. --control adds no storage node. With --cold every node restarts,
and the added ones 3 s after the others.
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
    with Cluster(shard_count=16) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 50))
        time.sleep(3)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        added_names = [] if IS_CONTROL else [f"storage-{number}" for number in range(4, 12)]
        cluster.start_nodes(*added_names)
        bodies = create_bodies("later", 100)
        put_objects(client, "photos", bodies)
        cluster.run_admin("reclaim")
        time.sleep(4)

        is_cold = "--cold" in sys.argv
        if is_cold:
            cluster.stop_nodes(*cluster.processes)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        if is_cold:
            cluster.spawn_nodes(*cluster.storage_names)
        cluster.start_nodes(*cluster.index_names)
        if is_cold:
            time.sleep(3)
            cluster.spawn_nodes(*added_names)
            time.sleep(2)
            cluster.spawn_nodes("gateway-0")
        time.sleep(10)
        answers = map_concurrently(lambda key: read_object(client, "photos", key, 0), bodies, 32)
        answers = collections.Counter(x if isinstance(x, str) else "body" for x in answers)
        print_progress("after the revert:", answers, cluster.get_status()["problems"])
        print_progress(sorted({path.name[:10] for path in cluster.directory.glob("*/*rollback*")}))
        print_progress(cluster.restore_index(storage_names=cluster.storage_names + added_names))
        results = count_read_results(client, bodies)
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
