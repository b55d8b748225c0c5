"""A group file disappears while its node is stopped, and the node is then restarted twice.

Expected: its fragments are rebuilt, as after one restart (`--control`).
With `--crash` the first stop is a SIGKILL.
"""

import json
import os
import signal
import sys
import time

from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case, wait_until


def find_violation():
    with Cluster(role_keys={"storage": {"group_size": "1MiB"}}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", {str(number): os.urandom(100_000) for number in range(200)})
        time.sleep(3)
        signal_number = signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM
        cluster.stop_nodes("storage-0", signal_number=signal_number)
        group = sorted((cluster.directory / "storage-0").glob("*.group"))[1]
        group.unlink()
        if not IS_CONTROL:
            cluster.start_nodes("storage-0")
            cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("storage-0")
        wait_until(lambda: cluster.get_status()["health"] == "healthy", 60)
        fsck = cluster.run_admin("fsck", "--check-only", "--strict", "--json", check=False)
        return fsck.returncode != 0, (
            f"health=healthy; fsck exit={fsck.returncode} {json.loads(fsck.stdout)}"
        )


run_case(find_violation)
