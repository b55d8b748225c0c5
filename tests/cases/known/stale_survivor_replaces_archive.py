"""`recover-quorum` must not replace a current archive with a survivor that was down for long.

With three index nodes, a node that is down is never replaced, so the map still lists it. --control
follows "Restore the index" instead. --five uses five index nodes: the shards keep the PUTs of a
bucket whose creation only the controller's survivor has missed.
"""

import signal
import sys
import time

from known_support import count_read_results, create_bodies, create_bucket, delete_objects
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case, wait_until


def find_violation():
    with Cluster(index_count=5 if "--five" in sys.argv else 3, shard_count=8) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        deleted_bodies = create_bodies("deleted", 40)
        put_objects(client, "photos", deleted_bodies)
        time.sleep(3)
        survivor, *lost_names = sorted(cluster.list_voters()[0])
        cluster.stop_nodes(survivor, signal_number=signal.SIGTERM)
        create_bucket(client, "later")
        bodies = create_bodies("later", 100)
        put_objects(client, "later", bodies)
        delete_objects(client, deleted_bodies)
        time.sleep(8)
        cluster.destroy_nodes(*lost_names)
        if IS_CONTROL:
            cluster.restore_index()
        else:
            cluster.spawn_nodes(survivor)
            time.sleep(6)
            print_progress(cluster.run_recovery("recover-quorum").output)
            cluster.run_recovery("declare-intact", check=False)
            cluster.start_nodes(*lost_names)
            wait_until(lambda: "Chunks checked" in cluster.run_admin("fsck", check=False).output)
            time.sleep(10)
            print_progress("fsck:", cluster.run_admin("fsck", check=False).output)
            if "--five" in sys.argv:
                cluster.run_admin("remove-unreadable", "--accept-data-loss", check=False)
                print_progress(cluster.run_admin("release-reclamation", check=False).output)
            cluster.restore_index()
        results = count_read_results(client, bodies, "later")
        deleted_results = count_read_results(client, deleted_bodies)
        return results != {"correct": len(bodies)}, (
            f"after a restore from the archive: PUTs {results}; deleted keys {deleted_results}"
        )


run_case(find_violation)
