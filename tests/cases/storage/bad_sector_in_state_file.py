"""The only sector of a storage node's `domain` and `index-id` files is unreadable at its start.

Expected: the node writes them again, as it does if they are corrupt, and uses its disk.
`--control` has no bad sector.
"""

import contextlib
import os
import shutil
import signal

from bad_sectors import BadSectorDisk
from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case, wait_until


def find_violation():
    with contextlib.ExitStack() as stack:
        cluster = Cluster(storage_count=3)
        stack.callback(shutil.rmtree, cluster.directory)
        disk = BadSectorDisk(cluster.directory / "image", cluster.directory / "storage-0")
        stack.enter_context(disk)
        stack.callback(lambda: cluster.stop_nodes(*cluster.processes))
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", {"photo": os.urandom(100_000)})
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        for name in [] if IS_CONTROL else ["domain", "index-id"]:
            disk.damage_file(disk.mount_point / name)
        cluster.spawn_nodes("storage-0")
        process = cluster.processes["storage-0"]

        def is_healthy():
            with contextlib.suppress(OSError):
                for name in "domain", "index-id":
                    (disk.mount_point / name).read_bytes()
                return cluster.get_status()["health"] == "healthy"
            return False

        wait_until(lambda: process.poll() is not None or is_healthy(), 40)
        return process.poll() is not None, f"storage-0 has exit_code={process.poll()}"


run_case(find_violation)
