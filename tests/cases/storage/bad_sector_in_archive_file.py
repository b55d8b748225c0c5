"""The last sector of one index archive file becomes unreadable. Its node is killed after
the next append to that file, before a new snapshot has replaced it.

Expected: the file is replaced, at the latest by a scrub, and `reclaim` succeeds.
`--control` has no bad sector.
"""

import contextlib
import os
import shutil
import time

from bad_sectors import BadSectorDisk
from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case, wait_until


def find_violation():
    with contextlib.ExitStack() as stack:
        cluster = Cluster(storage_count=3, shard_count=1)
        stack.callback(shutil.rmtree, cluster.directory)
        disk = BadSectorDisk(cluster.directory / "image", cluster.directory / "storage-0")
        stack.enter_context(disk)
        stack.callback(lambda: cluster.stop_nodes(*cluster.processes))
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        # The snapshots of the cluster's start would replace the change file.
        time.sleep(8)
        put_objects(client, "photos", {f"first/{number}": os.urandom(100) for number in range(40)})
        time.sleep(3)
        wait_until(lambda: list(disk.mount_point.glob("index-0001-changes-*")))
        if not IS_CONTROL:
            files = disk.mount_point.glob("index-0001-changes-*")
            disk.damage_file(max(files, key=lambda path: path.stat().st_mtime), 0.999)
        journal = max(disk.mount_point.glob("journal-*"))
        old_length = journal.stat().st_size
        client.put_object(Bucket="photos", Key="second", Body=b"x")
        deadline = time.monotonic() + 5
        while journal.stat().st_size == old_length and time.monotonic() < deadline:
            time.sleep(0.001)
        cluster.stop_nodes("storage-0")
        cluster.start_nodes("storage-0")
        time.sleep(3)
        scrub = cluster.run_admin("scrub", check=False)
        reclaim = cluster.run_admin("reclaim", check=False)
        status = cluster.get_status()
        return reclaim.returncode != 0, (
            f"scrub exit={scrub.returncode}; reclaim exit={reclaim.returncode} "
            f"{reclaim.output[-130:]!r}; health={status['health']} {status['problems']}"
        )


run_case(find_violation)
