"""An index that is older than its own archive must not serve, replace that archive or free live
bytes.

All index directories are put back from crash-consistent copies, as after a revert of their volumes'
snapshots. The storage nodes are untouched, so they hold every later object and its archived row.
The case passes if the later objects are readable, at once or after a restore from the archive.
--control deletes the index directories instead, which is a worse fault. --restart-all also restarts
the storage nodes and the gateway. --map-change adds a gateway after the copies were taken.
--no-reclaim omits `admin reclaim`, which stands for the periodic erasure pass.
It also requires that no GET is answered from the old state.
"""

import collections
import signal
import subprocess
import sys
import time

from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    read_object,
    run_case,
)


def find_violation():
    with Cluster(role_keys={"storage": {"group_size": "1MiB"}}) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("overwritten", 20))
        time.sleep(5)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        for name in cluster.index_names:
            subprocess.run(
                ["cp", "-a", cluster.directory / name, cluster.directory / f"{name}.copy"],
                check=True,
            )
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        print_progress("map version of the copies:", cluster.get_map()["version"])
        if "--map-change" in sys.argv:
            cluster.start_nodes("gateway-1")
        bodies = create_bodies("overwritten", 20) | create_bodies("later", 180)
        put_objects(client, "photos", bodies)
        time.sleep(8)
        print_progress("map version at the fault:", cluster.get_map()["version"])

        def get_used_mib():
            paths = (
                path
                for name in cluster.storage_names
                for path in (cluster.directory / name).rglob("*")
            )
            return sum(path.stat().st_blocks for path in paths) >> 11

        def classify_read(key):
            body = read_object(client, "photos", key, timeout_seconds=0)
            if isinstance(body, str):
                return body
            return "correct" if body == bodies[key] else "other bytes"

        used_mib = get_used_mib()
        description = ""
        if not IS_CONTROL:
            names = list(cluster.processes) if "--restart-all" in sys.argv else cluster.index_names
            cluster.stop_nodes(*names)
            cluster.destroy_nodes(*cluster.index_names)
            for name in cluster.index_names:
                (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
            cluster.spawn_nodes(*names)
            time.sleep(15)
            results = collections.Counter(map_concurrently(classify_read, bodies))
            description = (
                f"after the rollback: {results}, status {cluster.get_status()['health']}; "
            )
            print_progress(
                description,
                "map version",
                cluster.run_admin("show-map", check=False).output[:60].split(),
            )
            if {"NoSuchKey", "other bytes"} & set(results):
                return True, description
            if results == {"correct": len(bodies)}:
                return False, description
            if "--no-reclaim" not in sys.argv:
                reclaim = cluster.run_admin("reclaim", check=False)
                print_progress("reclaim:", reclaim.output[-300:])
                description += (
                    f"reclaim exits {reclaim.returncode}, and the disks hold {get_used_mib()} of "
                    f"{used_mib} MiB; "
                )
        print_progress(cluster.restore_index())
        results = count_read_results(client, bodies)
        return results != {
            "correct": len(bodies)
        }, description + f"after a restore from the archive: {results}"


run_case(find_violation)
