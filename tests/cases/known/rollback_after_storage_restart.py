"""A rolled-back index must keep its archive, also if a storage node has restarted since the copies.

All index directories are reverted, and the operator follows "A rolled-back index". --control omits
the restart of storage-0. --add-node adds a storage node instead of restarting one.
"""

import signal
import subprocess
import sys
import time

from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(3)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        if "--add-node" in sys.argv:
            cluster.storage_names.append("storage-4")
            cluster.start_nodes("storage-4")
        elif not IS_CONTROL:
            cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
            cluster.start_nodes("storage-0")
        bodies = create_bodies("later", 100)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        names = cluster.index_names if "--index-only" in sys.argv else list(cluster.processes)
        cluster.stop_nodes(*names)
        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.spawn_nodes(*names)
        time.sleep(20)
        status = cluster.run_command("status", check=False).output
        print_progress(status)
        print_progress(cluster.restore_index())
        results = count_read_results(client, bodies)
        return results != {"correct": len(bodies)}, (
            f"status names the rollback: {'rolled back' in status}; "
            f"after a restore from the archive: {results}"
        )


run_case(find_violation)
