"""An index node with a corrupt store must be rebuilt from its healthy peers.

Trigger: one bit of store/CURRENT is flipped while the node is stopped.
"""

import signal

from harness import Cluster, poll_until, run_case


def check_rebuild(is_control):
    with Cluster(gateway_count=1) as cluster:
        node = cluster.index_nodes[0]
        node.stop(signal.SIGTERM)
        if not is_control:
            path = node.directory / "store" / "CURRENT"
            content = bytearray(path.read_bytes())
            content[-5] ^= 1
            path.write_bytes(content)
        exit_codes = []
        while len(exit_codes) < 3 and not node.is_running():
            node.start()
            poll_until(
                lambda: not node.is_running() or node.is_ready() and cluster.is_healthy(), 50
            )
            exit_codes.append(node.process.poll())
        error = node.log_file.read_text().partition("Error: ")[2][:90]
        return node.is_ready() and cluster.is_healthy(), f"exit_codes={exit_codes}, error={error!r}"


run_case(check_rebuild)
