"""A bucket is emptied and deleted within the archive's lag, and then some shards are restored. Its
objects must afterwards be readable, or else be erased by `admin reclaim`.

--control waits 3 s before the shards are lost.
"""

import json
import os
import time

from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    retry_request,
    run_case,
    wait_until,
)

KEY_PREFIX = "confidential-name-"


def find_violation():
    with Cluster(index_count=6) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        bodies = {f"{KEY_PREFIX}{number}": os.urandom(20_000) for number in range(100)}
        put_objects(client, "photos", bodies)
        time.sleep(3)
        voters = cluster.list_voters()
        lost_names = next(names for names in voters if not names & voters[0])
        # The shards are archived at each whole second.
        time.sleep(1.1 - time.time() % 1)
        client.delete_objects(Bucket="photos", Delete={"Objects": [{"Key": key} for key in bodies]})
        client.delete_bucket(Bucket="photos")
        time.sleep(3 if IS_CONTROL else 0)
        cluster.destroy_nodes(*lost_names)
        wait_until(lambda: cluster.run_recovery("restore-shards", check=False).returncode == 0)
        cluster.start_nodes(*lost_names)
        cluster.run_admin("fsck")
        cluster.run_admin("release-reclamation")
        wait_until(lambda: cluster.get_status()["health"] == "healthy")
        time.sleep(15)
        print_progress(
            "erase:", cluster.run_admin("erase", "photos", "--whole-bucket", check=False).output
        )
        print_progress("reclaim:", cluster.run_admin("reclaim").output)
        assert not client.list_buckets()["Buckets"]
        chunk_count = json.loads(cluster.run_admin("fsck", "--json", "--read-data").stdout)[
            "chunk_count"
        ]
        paths = [path for path in cluster.directory.glob("storage-*/*") if path.is_file()]
        file_count = sum(KEY_PREFIX.encode() in path.read_bytes() for path in paths)
        return chunk_count + file_count > 0, (
            f"no bucket exists and reclaim succeeded; fsck counts {chunk_count} intact chunks, and "
            f"{file_count} storage files hold the deleted keys"
        )


run_case(find_violation)
