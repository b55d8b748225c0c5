"""A rolled-back shard must be detected, also after `recover-quorum` of the controller.

The directories of 5 index nodes are reverted to a copy. Two of the controller's nodes do not
return, so `recover-quorum` runs. The shards on the other three nodes have all their replicas, all
rolled back. With --control, all 5 nodes return. Expected: no NoSuchKey, and a restore returns every
object.
"""

import collections
import signal
import subprocess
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
    with Cluster(index_count=5, shard_count=10) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(7)
        voters = cluster.list_voters()
        complete_voters = next(names for names in voters if len(names & voters[0]) == 1)
        lost_names = [] if IS_CONTROL else sorted(voters[0] - complete_voters)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        bodies = create_bodies("later", 100, 1000)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        cluster.destroy_nodes(*cluster.index_names)
        names = [name for name in cluster.index_names if name not in lost_names]
        for name in names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.start_nodes(*names)
        time.sleep(3)
        if lost_names:
            print_progress(cluster.run_recovery("recover-quorum").output)
        time.sleep(12)
        answers = map_concurrently(lambda key: read_object(client, "photos", key, 0), bodies, 32)
        answers = collections.Counter(x if isinstance(x, str) else "body" for x in answers)
        print_progress("after the revert:", answers, cluster.get_status()["problems"])
        cluster.restore_index()
        results = count_read_results(client, bodies)
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
