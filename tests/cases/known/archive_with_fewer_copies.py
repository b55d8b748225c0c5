"""With `parity` storage nodes lost, a restore must lose about 1 s of changes.

Two of four storage nodes are down while objects are deleted. 20 s later the index and the other two
are lost for good, and the first two return. --control keeps the first two running.
"""

import time

from known_support import (
    count_read_results,
    create_bodies,
    create_bucket,
    delete_objects,
    describe_status,
)
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", bodies := create_bodies("deleted", 50, 100))
        time.sleep(3)
        if not IS_CONTROL:
            cluster.stop_nodes(*cluster.storage_names[:2])
        time.sleep(8)
        delete_objects(client, bodies)
        time.sleep(20)
        print_progress(describe_status(cluster))
        cluster.destroy_nodes(*cluster.index_names, *cluster.storage_names[2:])
        try:
            print_progress(cluster.restore_index(storage_names=cluster.storage_names[:2]))
        except AssertionError as error:
            if "--storage-nodes" not in str(error):
                raise
            return True, f"the restore is refused: {str(error).rpartition('): ')[2]}"
        results = count_read_results(client, bodies)
        return set(results) != {"NoSuchKey"}, f"objects deleted 20 s before the loss: {results}"


run_case(find_violation)
