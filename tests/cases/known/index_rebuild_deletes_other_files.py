"""An index node that rebuilds its corrupt store must delete only its own files (O7, D5).

The index node's data_dir is the top of a volume, to which the operator later adds a backup and
a storage node's data_dir. Then one bit of the index flips. --control flips no bit.
"""

import signal
import time

from known_support import create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case, wait_until


def find_violation():
    with Cluster(storage_count=3) as cluster:
        volume = cluster.directory / "index-0"
        cluster.node_keys["storage-0"] = {"data_dir": str(volume / "disk-1")}
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("photo", 200, 2000))
        cluster.run_admin("backup", volume / "backup-monday")
        cluster.run_admin("reclaim")
        cluster.stop_nodes("index-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            path = max(volume.glob("store/*.sst"), key=lambda path: path.stat().st_size)
            content = bytearray(path.read_bytes())
            content[len(content) * 45 // 100] ^= 1
            path.write_bytes(content)
        cluster.start_nodes("index-0")
        cluster.run_admin("scrub", "--no-wait", check=False)
        wait_until(lambda: IS_CONTROL or any(volume.glob("damaged-*")))
        time.sleep(8)
        wait_until(lambda: cluster.get_status()["tolerated_index_failures"] == 1)
        # Otherwise the node deletes the files within 10 minutes.
        print_progress(cluster.run_admin("reclaim", check=False).output[-400:])
        backup_count, group_count = (
            len(list(volume.rglob(pattern))) for pattern in ("manifest", "*.group")
        )
        has_violation = not all(
            (volume / name).exists() for name in ("backup-monday/manifest", "disk-1/identity")
        )
        return has_violation, (
            f"{'FAIL ' * has_violation}the volume has {backup_count=} {group_count=} "
            f"{sorted(path.name for path in volume.iterdir() if path.is_dir())}; "
            f"{cluster.get_status()['problems']}"
        )


run_case(find_violation)
