"""Fsck lists unreadable keys, and so no key that a GET reads.

Trigger: each disk delivers 20 MB/s. --control leaves the disks fast.
"""

import os

from harness import Cluster, run_case, wait_until


def check_fsck(is_control):
    with Cluster(gateway_count=1, init_arguments=["--shards=8"]) as cluster:
        paths, body = (
            [
                f"/photos/key-{number}"
                for number in range(int(os.environ.get("OBJECT_COUNT", "64")))
            ],
            os.urandom(4 << 20),
        )
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, body)
        for node in [] if is_control else cluster.storage_nodes:
            node.stop(15)
            node.arguments = [f"--disk-bandwidth={os.environ.get('DISK_BANDWIDTH', '20MB')}"]
            node.start()
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes) and cluster.is_healthy())
        result = cluster.run_command("admin", "fsck", "--read-data")
        print(result.stdout[:900], result.stderr[-700:])
        readable_count = sum(cluster.send_request("GET", path) == (200, body) for path in paths)
        return (
            result.returncode == 0,
            f"fsck exit_code={result.returncode}, "
            f"listed_key_count={result.stdout.count('key-')}, "
            f"readable_count={readable_count} of {len(paths)}",
        )


run_case(check_fsck)
