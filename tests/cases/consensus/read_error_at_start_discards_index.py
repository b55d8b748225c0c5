"""A read error that ends must not make starting index nodes discard intact stores.

Trigger: all index nodes start while reads of their table files fail for 3 s, as on shared storage
after a power loss. No byte is lost. A node that exits is started again, as by the packaged systemd
unit. --control omits the errors. With --one-disk only index-1 has them, while index-0 is down.
"""

import signal
import sys
import time

from harness import Cluster, poll_until, run_case
from read_errors import IMAGE_MIB, fail_table_reads, move_tables_to_tail


def check_start(is_control):
    with Cluster(3, (), ["--shards=8"], ("ext4", IMAGE_MIB), gateway_count=1) as cluster:
        paths = [f"/photos/key-{number}" for number in range(32)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        cluster.run_command("admin", "reclaim").check_returncode()
        nodes = cluster.index_nodes
        if "--one-disk" in sys.argv:
            nodes[0].stop(signal.SIGKILL)
            nodes = nodes[1:2]
        for node in nodes:
            move_tables_to_tail(node)
        with fail_table_reads([] if is_control else nodes):
            for node in nodes:
                node.start()
            time.sleep(3)

        def count_failures():
            for node in cluster.index_nodes:
                node.is_running() or node.start()
            return sum(status != 200 for status, _ in cluster.send_requests("GET", paths))

        poll_until(lambda: count_failures() == 0, 30)
        failure_count = count_failures()
        discarded = [node.name for node in nodes if any(node.directory.glob("damaged-*"))]
        print(cluster.get_status()["problems"])
        return failure_count == 0, (
            f"failed_get_count={failure_count} of 32, up to 30 s after the errors ended; "
            f"nodes that discarded their files: {discarded}"
        )


run_case(check_start)
