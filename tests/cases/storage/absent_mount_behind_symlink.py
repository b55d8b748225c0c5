"""/etc/fstab names a mount point through a symbolic link, and that disk is not mounted.

Expected: the storage node exits, as it does if fstab has the link's target (`--control`).
With `--space`, the mount point has a space instead, which fstab escapes.
"""

import subprocess
import sys

from disks import mount_tmpfs
from recovery_cluster import IS_CONTROL, Cluster, run_case, wait_until


def find_violation():
    with Cluster() as cluster, mount_tmpfs(cluster.directory / "srv", 256) as outer:
        (cluster.directory / "link").symlink_to(outer)
        mount_point = (outer if IS_CONTROL else cluster.directory / "link") / "disk"
        if "--space" in sys.argv:
            mount_point = outer / "disk 1"
        mount_point.mkdir()
        fstab = cluster.directory / "fstab"
        escaped = str(mount_point).replace(" ", "\\040")
        fstab.write_text(f"LABEL=absent {escaped} xfs nofail 0 0\n")
        subprocess.run(["mount", "--bind", fstab, "/etc/fstab"], check=True)
        # A node on a loopback address accepts any directory.
        subprocess.run(["ip", "address", "add", "10.0.0.9/32", "dev", "lo"], check=True)
        cluster.create_cluster()
        cluster.spawn_nodes("storage-9", data_dir=str(mount_point), rpc_address="10.0.0.9:7001")
        process = cluster.processes["storage-9"]
        wait_until(lambda: process.poll() is not None or any(mount_point.iterdir()), 30)
        file_count = len(list(mount_point.iterdir()))
        is_refused = "absent mount" in (cluster.directory / "storage-9.log").read_text()
        return file_count > 0 or not is_refused, f"is_refused={is_refused} file_count={file_count}"


run_case(find_violation)
