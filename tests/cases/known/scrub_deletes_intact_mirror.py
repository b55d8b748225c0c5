"""A scrub during an outage of the mirror must leave the mirror restorable.

The mirror is a bucket of a second cluster, whose storage nodes are down during `admin scrub`. They
return after the first cluster has lost its index and its archive files. --control omits the scrub.
"""

import itertools
import time

from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster() as cluster, Cluster(shard_count=1) as mirror:
        mirror.ports = itertools.count(next(mirror.ports) + 100)
        mirror_client = mirror.create_cluster()
        create_bucket(mirror_client, "backups")

        def list_mirror_keys():
            objects = mirror_client.list_objects_v2(Bucket="backups").get("Contents", [])
            return {item["Key"] for item in objects}

        cluster.role_keys["index"] = {
            "archive_mirror": f"http://{mirror.get_address('gateway-0', 's3')}/backups/index",
            "archive_mirror_credential_file": str(mirror.directory / "root.json"),
        }
        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("photo", 40)
        put_objects(client, "photos", bodies)
        time.sleep(5)

        mirror.stop_nodes(*mirror.storage_names)
        initial_keys = list_mirror_keys()
        if not IS_CONTROL:
            scrub = cluster.run_admin("scrub", check=False)
            print_progress(f"scrub exits {scrub.returncode}:", scrub.output[-400:])
        removed_keys = initial_keys - list_mirror_keys()
        print_progress(f"removed {len(removed_keys)} of {len(initial_keys)}:", sorted(removed_keys))
        cluster.stop_nodes(*cluster.processes)
        for path in cluster.directory.glob("storage-*/*.archive"):
            path.unlink()
        mirror.start_nodes(*mirror.storage_names)
        time.sleep(4)
        try:
            cluster.restore_index("--from-mirror", "--accept-outdated-mirror")
        except AssertionError as error:
            return True, f"the restore fails: {str(error)[-300:]}"
        results = count_read_results(client, bodies)
        return results != {"correct": len(bodies)}, f"after a restore from the mirror: {results}"


run_case(find_violation)
