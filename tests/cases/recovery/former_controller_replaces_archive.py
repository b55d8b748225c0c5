"""An index node that was replaced while it was down is started after the controller has lost all
three replicas. `recover-quorum` must not continue from it, since the archive has a newer bucket.

--control leaves the former holder stopped.
"""

import os
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)


def find_violation():
    with Cluster(index_count=4, role_keys={"index": {"replace_delay": "5s"}}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="older"))
        time.sleep(3)
        former_holder = min(cluster.list_voters()[0])
        cluster.stop_nodes(former_holder)
        wait_until(
            lambda: all(
                len(names) == 3 and former_holder not in names for names in cluster.list_voters()
            )
        )
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"photo-{number}": os.urandom(500) for number in range(40)}
        put_objects(client, "photos", bodies)
        # This waits for the archive.
        wait_until(lambda: cluster.run_admin("reclaim", check=False).returncode == 0)
        cluster.destroy_nodes(*cluster.list_running("index"))
        if not IS_CONTROL:
            cluster.start_nodes(former_holder)
            result = cluster.run_recovery("recover-quorum", check=False)
            print_progress(f"recover-quorum exits with {result.returncode}: {result.output}")
            assert "the controller: 1 of 3 voters survive" in result.output
            if "admin restore-shards`" in result.output:
                wait_until(
                    lambda: not cluster.run_recovery("restore-shards", check=False).returncode
                )
            if read_objects(client, "photos", bodies) != bodies:
                return True, "recover-quorum continues from the replaced replica"
            # The reconfigured controller has the time to replace the archive.
            time.sleep(8)
        cluster.restore_index()
        results = read_objects(client, "photos", bodies)
        lost_count = sum(results[key] != body for key, body in bodies.items())
        return lost_count > 0, f"{lost_count} of {len(bodies)} objects are lost after the restore"


run_case(find_violation)
