"""`recover-quorum` continues from a controller replica that missed a CreateBucket and a
PutBucketVersioning, while most shards have both. Afterwards `list-lost-writes` must name the lost
PUTs, and PUTs must behave as GetBucketVersioning says.

--control keeps that replica running.
"""

import json
import os
import signal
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
    with Cluster(index_count=5, shard_count=8) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        time.sleep(3)
        survivor, *lost_names = sorted(cluster.list_voters()[0])
        if not IS_CONTROL:
            cluster.stop_nodes(survivor, signal_number=signal.SIGTERM)
        configuration = {"Status": "Enabled"}
        retry_request(
            lambda: client.put_bucket_versioning(
                Bucket="photos", VersioningConfiguration=configuration
            )
        )
        retry_request(lambda: client.create_bucket(Bucket="newer"))
        bodies = {f"key-{number}": os.urandom(1000) for number in range(40)}
        put_objects(client, "newer", bodies)
        time.sleep(1)
        cluster.destroy_nodes(*lost_names)
        if not IS_CONTROL:
            cluster.spawn_nodes(survivor)
        time.sleep(6)
        cluster.run_recovery("recover-quorum", "--ignore-archive")
        cluster.run_recovery("declare-intact", check=False)
        cluster.start_nodes(*lost_names)
        wait_until(lambda: cluster.run_admin("fsck", check=False).returncode == 0)
        time.sleep(15)

        lost_keys = {
            key
            for key, body in read_objects(client, "newer", bodies).items()
            if body != bodies[key]
        }
        listed_keys = cluster.list_lost_keys("list-lost-writes --since 2020-01-01T00:00:00Z")
        cluster.run_admin("release-reclamation", "--accept-data-loss")
        wait_until(lambda: cluster.run_admin("reclaim", check=False).returncode == 0)
        chunk_count = json.loads(cluster.run_admin("fsck", "--json").stdout)["chunk_count"]
        orphan_count = chunk_count - (len(bodies) - len(lost_keys))
        status = client.get_bucket_versioning(Bucket="photos").get("Status")
        version_count = sum(
            "VersionId" in response for response in put_objects(client, "photos", bodies).values()
        )
        expected_count = len(bodies) if status == "Enabled" else 0
        return (
            not lost_keys <= listed_keys or orphan_count > 0 or version_count != expected_count,
            (
                f"list-lost-writes names {len(lost_keys & listed_keys)} of {len(lost_keys)} "
                "lost PUTs; "
                f"{orphan_count} of their chunks outlast reclaim; versioning status={status}, and "
                f"{version_count} of {len(bodies)} PUTs create a version"
            ),
        )


run_case(find_violation)
