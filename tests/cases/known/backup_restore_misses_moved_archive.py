"""The restore of a backup must keep the later data keys, also if storage nodes have joined since.

After the backup, eight storage nodes join the four, the key is rotated, and `admin reclaim` (for
any periodic snapshot) rewrites the archives. The restore lists all twelve. --control adds none.
"""

import json
import time

from known_support import create_bodies, create_bucket, delete_objects
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 10))
        cluster.run_admin("backup", cluster.directory / "backup")
        added_names = [] if IS_CONTROL else [f"storage-{number}" for number in range(4, 12)]
        for name in added_names:
            cluster.start_nodes(name)
        current_key = json.loads(cluster.run_admin("rotate-data-key").stdout)[-1]
        delete_objects(client, ["earlier-0"])
        cluster.run_admin("reclaim")
        time.sleep(3)
        print_progress([x.parent.name for x in cluster.directory.glob("*/index-0000-snapshot*")])
        output = cluster.restore_index(
            f"--storage-nodes={cluster.join_addresses('storage')}",
            backup_directory=cluster.directory / "backup",
            storage_names=cluster.storage_names + added_names,
        )
        print_progress(output[:500])
        print_progress(cluster.run_admin("encrypt-objects", "--rekey", check=False).output[:400])
        keys = json.loads(cluster.run_admin("list-data-keys").stdout)
        return keys[-1] != current_key, f"expected {current_key} as the last of {keys}"


run_case(find_violation)
