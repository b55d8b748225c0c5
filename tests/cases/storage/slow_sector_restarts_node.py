"""A read of one sector fails only after `disk_timeout`, as on a disk that retries it for long.

The sector is in the `index-id` file of one of a node's two disks.
Expected: the node keeps serving its other disk. `--control` fails the read at once.
"""

import contextlib
import shutil
import signal
import time

import bad_sectors
from recovery_cluster import IS_CONTROL, Cluster, run_case


def delay_failure(blocks):
    is_damaged = any(blocks)
    time.sleep(4 if is_damaged and not IS_CONTROL else 0)
    return is_damaged


def find_violation():
    bad_sectors.any = delay_failure
    with contextlib.ExitStack() as stack:
        cluster = Cluster(role_keys={"storage": {"disk_timeout": "3s"}})
        stack.callback(shutil.rmtree, cluster.directory)
        directories = [str(cluster.directory / name) for name in ("disk-1", "disk-2")]
        disk = bad_sectors.BadSectorDisk(cluster.directory / "image", directories[1], 200)
        stack.enter_context(disk)
        stack.callback(lambda: cluster.stop_nodes(*cluster.processes))
        cluster.node_keys["storage-0"] = {"data_dir": directories}
        cluster.create_cluster()
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        disk.damage_file(disk.mount_point / "index-id")
        cluster.spawn_nodes("storage-0")
        time.sleep(30)
        log = cluster.read_log("storage-0")
        restart_count = log.count("restarting")
        return restart_count > 1, f"storage-0 has restart_count={restart_count} in 30 s"


run_case(find_violation)
