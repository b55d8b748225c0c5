"""An index node with a corrupt store must be rebuilt on a disk that its store half fills.

Trigger: the table files take 52% of each disk, and one bit of a table file of index-0 is flipped.
--control fills 25%.
"""

import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, poll_until, run_case, wait_until

DISK_MIB = 96


def check_rebuild(is_control):
    with Cluster(3, (), ["--shards=4"], ("tmpfs", DISK_MIB), gateway_count=1) as cluster:
        node = cluster.index_nodes[0]
        cluster.store_objects(["/photos"], None)

        def get_used_fraction():
            usage = shutil.disk_usage(node.directory)
            return round(usage.used / usage.total, 2)

        def count_store_mib():
            # A compaction has both its input and its output on one node's disk.
            commands = [["du", "-sm", node.directory / "store"] for node in cluster.index_nodes]
            results = [subprocess.run(command, capture_output=True) for command in commands]
            return min(int(result.stdout.split()[0]) for result in results)

        def put_object(_):
            headers = {"x-amz-meta-padding": random.randbytes(1000).hex()}
            cluster.send_request("PUT", f"/photos/{os.urandom(400).hex()}", b"", headers=headers)

        with ThreadPoolExecutor(32) as pool:
            while count_store_mib() < DISK_MIB * (0.25 if is_control else 0.52):
                list(pool.map(put_object, range(500)))
        wait_until(cluster.is_healthy)
        used_fraction = get_used_fraction()
        node.stop(signal.SIGTERM)
        path = max(node.directory.glob("store/*.sst"), key=lambda path: path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[len(content) // 3] ^= 1
        path.write_bytes(content)
        identity_file = node.directory / "identity"
        identity = identity_file.read_bytes()

        def has_discarded_store():
            # The quarantined copy may be removed within seconds, so it cannot be waited for.
            try:
                return identity_file.read_bytes() != identity
            except FileNotFoundError:
                return True

        node.start()
        wait_until(node.is_ready)
        cluster.run_command("admin", "scrub", timeout_seconds=10)
        wait_until(has_discarded_store)
        is_rebuilt = poll_until(lambda: node.is_ready() and cluster.is_healthy(), 30)
        problems = cluster.get_status()["problems"]
        print(node.log_file.read_text()[-300:])
        return is_rebuilt, (
            f"used_fraction={used_fraction} before and {get_used_fraction()} after; "
            f"is_rebuilt={is_rebuilt}, problems={problems}"
        )


run_case(check_rebuild)
