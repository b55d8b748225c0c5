"""The steps of "Recover a quorum" must work in their order, or the error must name the next one.

Of five index nodes, one voter of the controller crashes and restarts, and two other nodes are lost.
The controller keeps a majority that waits for a lost node, and a shard loses its quorum.
--control runs `declare-intact` (step 4) before `recover-quorum` (step 3).
"""

import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    read_objects,
    retry_request,
    run_case,
)


def find_violation():
    with Cluster(index_count=5, shard_count=8) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"key-{number}": b"body" for number in range(40)}
        put_objects(client, "photos", bodies)
        time.sleep(3)
        controller_names, *shards = cluster.list_voters()
        lost_names = next(
            {min(names & controller_names), min(names - controller_names)}
            for names in shards
            if names != controller_names
        )
        crashed_name = min(controller_names - lost_names)
        cluster.stop_nodes(crashed_name)
        cluster.destroy_nodes(*lost_names)
        cluster.start_nodes(crashed_name)
        time.sleep(5)
        if IS_CONTROL:
            cluster.run_recovery("declare-intact")
        result = cluster.run_recovery("recover-quorum", check=False)
        print_progress(f"recover-quorum exits with {result.returncode}: {result.output}")
        if result.returncode:
            if "declare-intact" not in result.output:
                return True, "step 3 fails, and omits `declare-intact`"
            cluster.run_recovery("declare-intact")
            cluster.run_recovery("recover-quorum")
        cluster.run_recovery("declare-intact", check=False)
        return read_objects(client, "photos", bodies) != bodies, "the quorums are recovered"


run_case(find_violation)
