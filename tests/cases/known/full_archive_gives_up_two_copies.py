"""On full disks, the archive must give up only one of its three old copies (docs/operations.md).

Another program keeps all storage disks full, and the index restarts, so that the shard needs a new
snapshot. The archive gives up one copy. The node that had it is then stopped for 15 s, which
--control omits. The other program's files are removed only after the index and one storage disk
are lost. Expected: a restore returns every object that was archived before the disks were full.
"""

import contextlib
import os
import shutil
import threading
import time

from known_support import count_read_results, create_bodies, create_bucket, mount_small_disks
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case, wait_until


def fill_disks(directories, stop_event):
    while not stop_event.wait(0.003):
        for directory in directories:
            with contextlib.suppress(OSError), open(directory / "foreign.log", "ab", 0) as file:
                file.write(bytes(shutil.disk_usage(directory).free))


def find_violation():
    role_keys = {"storage": {"group_size": "1MiB", "threads": 1}}
    with (
        Cluster(storage_count=5, shard_count=1, role_keys=role_keys) as cluster,
        mount_small_disks(cluster, "24m") as directories,
    ):

        def list_holders():
            return {d.name for d in directories if any(d.glob("index-0001-snapshot-*.archive"))}

        client = cluster.create_cluster()
        create_bucket(client)
        bodies = create_bodies("photo", 20, 1000)
        put_objects(client, "photos", bodies)
        cluster.fill_index(1500)
        time.sleep(4)
        holders = list_holders()
        assert len(holders) == 3, holders
        stop_event = threading.Event()
        thread = threading.Thread(target=fill_disks, args=(directories, stop_event), daemon=True)
        thread.start()
        try:
            time.sleep(0.5)
            with contextlib.suppress(Exception):
                for _ in range(3):
                    keys = [{"Key": os.urandom(400).hex()} for _ in range(100)]
                    client.delete_objects(Bucket="photos", Delete={"Objects": keys})
            cluster.stop_nodes(*cluster.index_names)
            cluster.start_nodes(*cluster.index_names)
            (name,) = wait_until(lambda: holders - list_holders())
            print_progress(f"{name} has given up its copy")
            if not IS_CONTROL:
                cluster.stop_nodes(name)
            time.sleep(15)
            holders = sorted(list_holders())
            cluster.stop_nodes(*cluster.processes)
        finally:
            stop_event.set()
            thread.join()
        for directory in directories:
            (directory / "foreign.log").unlink()
        try:
            cluster.restore_index(
                storage_names=[n for n in cluster.storage_names if n != holders[0]]
            )
        except AssertionError as error:
            return True, f"holders={holders}; without {holders[0]}: {str(error)[-250:]}"
        results = count_read_results(client, bodies)
        return results != {
            "correct": len(bodies)
        }, f"holders={holders}; without the first: {results}"


run_case(find_violation)
