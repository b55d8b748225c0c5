"""With one replica down, two SIGTERM restarts of another in a row must not block the shards.

Trigger: the second SIGTERM comes as soon as the restarted node logs that it serves. With --control
it comes after /readyz. The case tries five times.
"""

import signal
import time

from harness import Cluster, poll_until, run_case, wait_until


def check_restarts(is_control):
    with Cluster(init_arguments=["--shards=8"], gateway_count=1) as cluster:
        down_node, node, _ = cluster.index_nodes
        cluster.store_objects(["/photos"], None)
        down_node.stop()
        time.sleep(1)
        for attempt_number in range(1, 6):
            node.stop(signal.SIGTERM)
            start_count = node.log_file.read_text().count("serving")
            node.start()
            while node.log_file.read_text().count("serving") == start_count and node.is_running():
                time.sleep(0.002)
            if is_control:
                wait_until(node.is_ready)
            node.stop(signal.SIGTERM)
            exit_code = node.process.returncode
            node.start()
            if not poll_until(node.is_ready, 15):
                status, _ = cluster.send_request("PUT", "/photos/key", b"x")
                return False, f"{attempt_number=}, {exit_code=}; 15 s later, put_status={status}"
        return True, "the node rejoined after every restart"


run_case(check_restarts)
