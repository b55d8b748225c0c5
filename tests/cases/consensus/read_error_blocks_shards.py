"""Index nodes must serve again after a read error of their disks has ended.

Trigger: reads of the table files of all index nodes fail for about 2 s, as on shared storage,
while clients overwrite objects. No byte is lost. A node that exits is started again, as by the
packaged systemd unit. --control omits the errors. --one-replica uses one index node.
"""

import sys
import time

from harness import Cluster, poll_until, run_case, wait_until
from read_errors import IMAGE_MIB, fail_table_reads, move_tables_to_tail


def check_resumption(is_control):
    node_count = 1 if "--one-replica" in sys.argv else 3
    arguments = ["--shards=8", f"--index-replicas={node_count}"]
    with Cluster(node_count, (), arguments, ("ext4", IMAGE_MIB), gateway_count=1) as cluster:
        paths = [f"/photos/key-{number}" for number in range(2000)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"first")
        # This flushes the rows to table files, and postpones the next verification by 15 days.
        for command in ("reclaim", "scrub"):
            cluster.run_command("admin", command).check_returncode()
        for node in cluster.index_nodes:
            move_tables_to_tail(node)
            node.start()
            wait_until(lambda node=node: node.is_ready() and cluster.is_healthy())
        start = time.monotonic()
        with fail_table_reads([] if is_control else cluster.index_nodes):
            cluster.send_requests("PUT", paths[::63], b"second")
        fault_seconds = time.monotonic() - start

        def count_failures(method):
            for node in cluster.index_nodes:
                node.is_running() or node.start()
            body = b"third" if method == "PUT" else None
            return sum(code != 200 for code, _ in cluster.send_requests(method, paths[:32], body))

        poll_until(lambda: count_failures("PUT") == 0, 45)
        failure_counts = {method: count_failures(method) for method in ("PUT", "GET")}
        print(cluster.get_status()["problems"])
        return not any(failure_counts.values()), (
            f"fault_seconds={fault_seconds:.1f}; "
            f"failure_counts={failure_counts} of 32 each, up to 45 s later"
        )


run_case(check_resumption)
