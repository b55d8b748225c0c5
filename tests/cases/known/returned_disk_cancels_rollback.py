"""A rollback must be detected, also if a disk that the older state lacks has returned.

The cluster was once recovered with `recover-quorum`. Later one disk of storage-0 is not mounted for
a moment, the index directories are copied, and the disk returns. With --down-node, storage-4 is
instead down from before the recovery until after the copy. Objects are written, and the index is
reverted. --control has neither fault. Expected: no NoSuchKey, and a restore returns every object.
With --late, the storage nodes start 10 s after the reverted index, and the returned one first.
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

HAS_DOWN_NODE = "--down-node" in sys.argv and not IS_CONTROL
HAS_ABSENT_DISK = "--down-node" not in sys.argv and not IS_CONTROL


def find_violation():
    with Cluster(storage_count=5) as cluster:
        disks = [str(cluster.directory / f"disk-{number}") for number in range(2)]
        cluster.node_keys["storage-0"] = {"data_dir": disks}
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(3)
        if HAS_DOWN_NODE:
            cluster.stop_nodes("storage-4")
        cluster.destroy_nodes("index-1", "index-2")
        cluster.run_recovery("recover-quorum")
        cluster.start_nodes("index-1", "index-2")
        time.sleep(10)
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("storage-0", data_dir=disks[:1] if HAS_ABSENT_DISK else disks)
        time.sleep(2)

        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        name = "storage-4" if HAS_DOWN_NODE else "storage-0"
        if name in cluster.processes:
            cluster.stop_nodes(name, signal_number=signal.SIGTERM)
        cluster.start_nodes(name)
        time.sleep(2)
        bodies = create_bodies("later", 64)
        put_objects(client, "photos", bodies)
        time.sleep(3)

        cluster.destroy_nodes(*cluster.index_names)
        if "--late" in sys.argv:
            cluster.stop_nodes(*cluster.storage_names)
        for index_name in cluster.index_names:
            (cluster.directory / f"{index_name}.copy").rename(cluster.directory / index_name)
        cluster.start_nodes(*cluster.index_names)
        if "--late" in sys.argv:
            time.sleep(10)
            cluster.spawn_nodes(name)
            time.sleep(2)
            cluster.spawn_nodes(*(other for other in cluster.storage_names if other != name))
        time.sleep(12)
        answers = map_concurrently(lambda key: read_object(client, "photos", key, 0), bodies, 32)
        answers = collections.Counter(x if isinstance(x, str) else "body" for x in answers)
        print_progress("after the revert:", answers, str(cluster.get_status()["problems"])[:400])
        lines = cluster.read_log(name).splitlines()
        print_progress([line[:150] for line in lines if "older than" in line or "rolled" in line])
        cluster.restore_index()
        results = count_read_results(client, bodies)
        if "--late" in sys.argv:
            # Without storage nodes, the old state is served by design.
            return "NoSuchKey" in results, f"after a restore: {results}"
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
