"""P5, P7, O4: a log that accepts no writes must not stop a node's requests.

Trigger: the file system of the gateway's log (standard error) hangs. The gateway then logs one
slow request, because the index nodes pause for 0.5 s.
"""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import Cluster, run, run_case


class SeparateLogCluster(Cluster):
    def create_node(self, role, *arguments):
        node = super().create_node(role, *arguments)
        if role == "gateway":
            node.create_disk("ext4", 64)
            node.log_file = node.directory / "gateway.log"
        return node


def check_blocked_log(is_control):
    cluster = SeparateLogCluster(init_arguments=["--shards=8"], gateway_count=1)
    with cluster, ThreadPoolExecutor(17) as pool, contextlib.ExitStack() as stack:
        gateway = cluster.gateways[0]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(["/photos/key"], b"x")
        # The warning is limited to one per second.
        time.sleep(1)
        if not is_control:
            run("fsfreeze", "--freeze", gateway.directory)
            stack.callback(run, "fsfreeze", "--unfreeze", gateway.directory)
        for node in cluster.index_nodes:
            node.process.send_signal(signal.SIGSTOP)
        pool.submit(cluster.send_request, "PUT", "/photos/key", b"x")
        time.sleep(0.5)
        for node in cluster.index_nodes:
            node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        requests = [
            pool.submit(cluster.send_request, "PUT", f"/photos/key-{number}", b"x")
            for number in range(16)
        ]
        unanswered_count = len(wait(requests, timeout=10).not_done)
        verdict = "FAIL" if unanswered_count else "OK"
        return not unanswered_count, (
            f"{verdict}: {unanswered_count} of {len(requests)} PUTs have no answer after 10 s; "
            f"gateway is_ready={gateway.is_ready()}"
        )


run_case(check_blocked_log)
