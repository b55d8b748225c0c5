"""One of a node's two disks accepts no write while the node starts, and then works again.

Expected: the node uses the disk again, as it does with one that is mounted late.
`--control` thaws the disk before `disk_timeout`.
"""

import contextlib
import signal
import time

from disks import LoopDisk
from recovery_cluster import IS_CONTROL, Cluster, run_case, wait_until


def find_violation():
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(role_keys={"storage": {"disk_timeout": "3s"}}))
        directories = [str(cluster.directory / name) for name in ("disk-1", "disk-2")]
        disk = stack.enter_context(LoopDisk(cluster.directory / "image", directories[1]))
        cluster.node_keys["storage-0"] = {"data_dir": directories}
        cluster.create_cluster()
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        disk.freeze()
        cluster.spawn_nodes("storage-0")
        time.sleep(1 if IS_CONTROL else 6)
        disk.thaw()
        time.sleep(2)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: cluster.get_status()["health"] == "healthy", 20)
        status = cluster.get_status()
        return status["health"] != "healthy", f"health={status['health']} {status['problems']}"


run_case(find_violation)
