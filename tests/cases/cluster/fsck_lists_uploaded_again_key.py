"""Once a lost object is uploaded again, fsck must not list its key, and `status` must not be
unavailable.

Trigger: the objects have several chunks. --control uses objects of one chunk.
"""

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
    with Cluster(storage_count=6) as cluster:
        client = cluster.create_cluster()
        wait_until(lambda: cluster.get_status()["health"] == "healthy")
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {
            f"key-{number}": os.urandom(200_000 if IS_CONTROL else 10 << 20) for number in range(4)
        }
        put_objects(client, "photos", bodies)
        cluster.destroy_nodes(*cluster.storage_names[:3])
        cluster.start_nodes(*cluster.storage_names[:3])
        time.sleep(12)
        assert cluster.run_admin("fsck", check=False).returncode == 1
        assert cluster.get_status()["health"] == "unavailable"
        put_objects(client, "photos", bodies)
        time.sleep(40)
        assert read_objects(client, "photos", bodies) == bodies
        result, status = cluster.run_admin("fsck", check=False), cluster.get_status()
        print(
            result.output,
            status["problems"],
            cluster.run_admin("remove-unreadable", check=False).output,
            sep="\n",
        )
        print(cluster.run_admin("remove-unreadable", "--accept-data-loss", check=False).output)
        is_intact = read_objects(client, "photos", bodies) == bodies
        return result.returncode != 0 or not is_intact or status["health"] == "unavailable", (
            f"40 s after the second upload all {len(bodies)} keys read back; fsck "
            f"exit_code={result.returncode}, "
            f"listed_key_count={result.output.count('key-')}, health={status['health']}; "
            f"after remove-unreadable is_intact={is_intact}"
        )


run_case(find_violation)
