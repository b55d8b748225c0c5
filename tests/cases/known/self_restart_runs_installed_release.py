"""Installing a package must not change a running node's release before the operator restarts it
(O16, O7).

The binary is replaced by a rename, as dpkg does. `/bin/false` stands for a release that
cannot join. Then `cancel-drain` makes a storage node restart itself. --control installs the running
release again.
"""

import shutil
import time

from known_support import create_bodies, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        running_binary = cluster.binary
        installed_binary = cluster.binary = shutil.copy(
            running_binary, cluster.directory / "groupstore"
        )
        client = cluster.create_cluster()
        cluster.binary = running_binary
        create_bucket(client)
        put_objects(client, "photos", create_bodies("photo", 20))
        cluster.run_admin("drain", "storage-0")
        package_binary = running_binary if IS_CONTROL else "/bin/false"
        shutil.copy(package_binary, cluster.directory / "groupstore.dpkg-new").rename(
            installed_binary
        )
        cluster.run_admin("cancel-drain", "storage-0")
        time.sleep(8)
        exit_code, status = cluster.processes["storage-0"].poll(), cluster.get_status()
        has_violation = exit_code is not None or any(
            "storage-0" in text for text in status["problems"]
        )
        print(cluster.read_log("storage-0")[-500:])
        return (
            has_violation,
            f"{'FAIL ' * has_violation}storage-0 has exit_code={exit_code}; {status['problems']}",
        )


run_case(find_violation)
