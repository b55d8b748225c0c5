"""A disk that returns must be used again "at once" (docs/operations.md, Failures; G1).

After a power loss, the storage nodes start 3 s before their second disks are mounted, as
`nofail` mounts permit with the package's unit. --control mounts the disks first.
"""

import subprocess
import time

from known_support import create_bodies, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    put_objects,
    read_object,
    run_case,
)


def find_violation():
    with Cluster(storage_count=5) as cluster:
        disks = {name: cluster.directory / f"{name}-disk-2" for name in cluster.storage_names}
        for name, disk in disks.items():
            cluster.node_keys[name] = {
                "data_dir": [str(cluster.directory / name), str(disk / "groupstore")]
            }
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", bodies := create_bodies("photo", 100))
        cluster.stop_nodes(*disks)
        hidden_disks = [] if IS_CONTROL else list(disks.values())
        try:
            # An empty mount point, in which the node cannot create its directory.
            for disk in hidden_disks:
                subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", disk], check=True)
            cluster.start_nodes(*disks)
            time.sleep(3)
        finally:
            for disk in hidden_disks:
                subprocess.run(["umount", disk], check=False)
        time.sleep(30)
        results = map_concurrently(
            lambda key: read_object(client, "photos", key, 2) != bodies[key], bodies, 16
        )
        failed_count, problems = sum(results), cluster.get_status()["problems"]
        has_violation = failed_count > 0 or any("cannot open" in text for text in problems)
        return (
            has_violation,
            f"{'FAIL ' * has_violation}30 s after the mounts, "
            f"{failed_count} of 100 GETs fail; {problems[:1]}",
        )


run_case(find_violation)
