"""While an erasure's state is `removed`, none of its objects may be readable. One that a restore
has undone must be `rolled_back`.

--control waits 3 s before the shards are lost.
"""

import json
import os
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)


def find_violation():
    with Cluster(index_count=6) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"users/42/{number}": os.urandom(1000) for number in range(40)}
        put_objects(client, "photos", bodies)
        time.sleep(3)
        voters = cluster.list_voters()
        lost_names = next(names for names in voters if not names & voters[0])
        # The shards are archived at each whole second.
        time.sleep(1.05 - time.time() % 1)
        erasure_id = json.loads(cluster.run_admin("erase", "photos/users/42/", "--no-wait").stdout)[
            "id"
        ]

        def get_state():
            return json.loads(cluster.run_admin("get-erasure", erasure_id, check=False).stdout)[
                "state"
            ]

        while get_state() == "removing":
            time.sleep(0.01)
        time.sleep(3 if IS_CONTROL else 0)
        cluster.destroy_nodes(*lost_names)
        wait_until(lambda: cluster.run_recovery("restore-shards", check=False).returncode == 0)
        cluster.start_nodes(*lost_names)
        cluster.run_admin("fsck")
        cluster.run_admin("release-reclamation")
        time.sleep(45)
        results = read_objects(client, "photos", bodies)
        readable_count = sum(results[key] == body for key, body in bodies.items())
        state = get_state()
        return readable_count > 0 and state in ("removed", "erased"), (
            f"45 s after the recovery, state={state}, health={cluster.get_status()['health']}, and "
            f"{readable_count} of {len(bodies)} erased objects are readable"
        )


run_case(find_violation)
