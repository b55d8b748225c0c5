"""An index node that was replaced while it was down is started after its former shard has lost all
three replicas. The documented procedure must then restore the shard from the archive.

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
    # The default replace_delay of 5m only makes the case slower.
    with Cluster(
        index_count=7, shard_count=6, role_keys={"index": {"replace_delay": "5s"}}
    ) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        deleted_bodies = {f"deleted-{number}": os.urandom(500) for number in range(100)}
        put_objects(client, "photos", deleted_bodies)
        time.sleep(3)
        old_voters = cluster.list_voters()
        former_holder = sorted(set(cluster.index_names) - old_voters[0])[0]
        cluster.stop_nodes(former_holder)
        wait_until(
            lambda: all(
                len(names) == 3 and former_holder not in names for names in cluster.list_voters()
            )
        )
        time.sleep(5)
        voters = cluster.list_voters()
        group_ids = [
            group_id for group_id, names in enumerate(old_voters) if former_holder in names
        ]
        group_id = min(group_ids, key=lambda group_id: len(voters[group_id] & voters[0]))
        assert voters[group_id] != voters[0], "the shard has the controller's voters"
        print_progress(
            f"shard {group_id - 1}: voters were {sorted(old_voters[group_id])}, are "
            f"{sorted(voters[group_id])}"
        )

        new_bodies = {f"new-{number}": os.urandom(500) for number in range(300)}
        put_objects(client, "photos", new_bodies)
        for key in deleted_bodies:
            retry_request(lambda key=key: client.delete_object(Bucket="photos", Key=key))
        time.sleep(15)
        print_progress("archive_lag_ms =", cluster.get_status()["archive_lag_ms"])

        cluster.destroy_nodes(*voters[group_id])
        if not IS_CONTROL:
            cluster.spawn_nodes(former_holder)
        time.sleep(10)
        result = cluster.run_recovery("restore-shards", check=False)
        print_progress(f"restore-shards exits with {result.returncode}:\n{result.output}")
        if result.returncode != 0:
            result = cluster.run_recovery("recover-quorum", check=False)
            print_progress(f"recover-quorum exits with {result.returncode}:\n{result.output}")
            time.sleep(10)
            result = cluster.run_recovery("restore-shards", check=False)
            print_progress(f"restore-shards exits with {result.returncode}:\n{result.output}")
        time.sleep(5)
        cluster.run_admin("fsck", check=False)

        results = read_objects(client, "photos", [*new_bodies, *deleted_bodies])
        assert all(
            isinstance(body, bytes) or body in ("NoSuchKey", "InternalError")
            for body in results.values()
        )
        lost_count = sum(results[key] != body for key, body in new_bodies.items())
        returned_count = sum(results[key] != "NoSuchKey" for key in deleted_bodies)
        return lost_count + returned_count > 0, (
            f"of the changes that were acknowledged 15 s before the failure, {lost_count} of "
            f"{len(new_bodies)} PUTs are lost and {returned_count} of {len(deleted_bodies)} "
            "deleted objects exist"
        )


run_case(find_violation)
