"""At `erased`, no node may hold an erased key's name, also while a replication target is down.

--control has no replication.
"""

import json
import os
import subprocess
import time

from known_support import ResponseDroppingProxy, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, print_progress, put_objects, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        for bucket in "photos", "replica":
            create_bucket(client, bucket)
        if not IS_CONTROL:
            proxy = ResponseDroppingProxy(cluster.get_address("gateway-0", "s3"))
            port = proxy.listener.getsockname()[1]
            cluster.run_admin(
                "create-target",
                "site",
                f"--s3-endpoint=http://127.0.0.1:{port}",
                "--credential-file",
                cluster.directory / "root.json",
            )
            cluster.run_admin("replicate", "photos", "--target=site", "--target-bucket=replica")
            time.sleep(5)
            table = (
                "table inet outage { chain input { type filter hook input priority 0; tcp dport "
                "%d reject with tcp reset; }; }"
            )
            subprocess.run(["nft", table % port], check=True)
        names = [os.urandom(12).hex() for _ in range(20)]
        put_objects(client, "photos", {f"users/42/{name}": b"photo" for name in names})
        time.sleep(15)
        receipt = json.loads(
            cluster.run_admin("erase", "photos/users/42/", "--delivery-timeout=5s").stdout
        )
        assert receipt["state"] == "erased", receipt
        print_progress(receipt)
        cluster.run_admin("backup", cluster.directory / "backup")
        cluster.stop_nodes(*cluster.processes)

        def count_names(directories):
            paths = [
                path
                for name in directories
                for path in (cluster.directory / name).rglob("*")
                if path.is_file()
            ]
            return len(
                {
                    name
                    for path in paths
                    for content in [path.read_bytes()]
                    for name in names
                    if name[4:].encode() in content
                }
            )

        counts = count_names(cluster.index_names), count_names(["backup"])
        return (
            any(counts),
            f"after the receipt, the index files hold {counts[0]} of 20 names, and a new "
            f"backup {counts[1]}",
        )


run_case(find_violation)
