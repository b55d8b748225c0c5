"""A restore from a mirror that was unmounted under load must be refused, or leave no chunk
unreadable.

An empty directory takes the mirror's path. `status` says "mount or create .../index-archive", and
the operator creates it. 25 s later the index is lost, and the real mirror is mounted again.
--control leaves the directory empty.
"""

import subprocess
import time

from known_support import (
    count_read_results,
    create_bodies,
    create_bucket,
    create_mirror,
    describe_status,
)
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster(role_keys={"storage": {"group_size": "1MiB"}}) as cluster:
        mirror = create_mirror(cluster)
        cluster.role_keys["index"] = {"archive_mirror": str(mirror)}
        client = cluster.create_cluster()
        create_bucket(client)

        def overwrite_objects(duration_seconds):
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                put_objects(client, "photos", bodies := create_bodies("photo", 100, 70 << 10))
                time.sleep(1)
            return bodies

        overwrite_objects(8)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mirror], check=True)
        try:
            if not IS_CONTROL:
                overwrite_objects(8)
                print_progress(cluster.get_status()["problems"])
                (mirror / "index-archive").mkdir()
            bodies = overwrite_objects(25)
            print_progress(status := describe_status(cluster))
            cluster.stop_nodes(*cluster.processes)
        finally:
            subprocess.run(["umount", "--lazy", mirror], check=True)
        try:
            print_progress(cluster.restore_index("--from-mirror"))
        except AssertionError as error:
            if "--from-mirror" not in str(error):
                raise
            return IS_CONTROL, f"the restore is refused: {str(error)[-250:]}"
        fsck = cluster.run_admin("fsck", check=False)
        return (
            fsck.returncode != 0,
            f"status was {status.split()[0]}; fsck exits {fsck.returncode}; reads: "
            f"{count_read_results(client, bodies)}",
        )


run_case(find_violation)
