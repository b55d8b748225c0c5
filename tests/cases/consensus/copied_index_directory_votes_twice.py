"""A second process on a copy of an index directory must not split a shard.

Trigger: the copy of index-0 (as of a cloned machine) runs at another address beside the original.
Then one partition separates {index-0, index-1, gateway-0} from {the copy, index-2, gateway-1}.
The control has the same partition without the copy.
"""

import shutil
import signal
import time

from harness import Cluster, poll_until, run_case, wait_until


def check_copy(is_control):
    with Cluster() as cluster:
        original, second, third = cluster.index_nodes
        cluster.store_objects(["/photos"], None)
        for gateway_index in range(2):
            cluster.send_requests(
                "PUT", [f"/photos/first-{number}" for number in range(256)], b"x", gateway_index
            )
        copy = cluster.create_node("index", "index-3")
        original.stop(signal.SIGTERM)
        shutil.copytree(original.directory, copy.directory)
        original.start()
        wait_until(lambda: original.is_ready() and cluster.is_healthy())
        if not is_control:
            copy.start()
        time.sleep(10)
        status = cluster.get_status()
        print(
            "before the partition:",
            status["health"],
            status["problems"],
            [node.process and node.process.poll() for node in (original, copy)],
        )

        sides = [[original, second, cluster.gateways[0]], [copy, third, cluster.gateways[1]]]
        cluster.cut_links(
            [
                link
                for left in sides[0]
                for right in sides[1]
                for link in ((left, right), (right, left))
            ]
        )
        time.sleep(6)
        acknowledged = []
        for gateway_index in range(2):
            paths = [f"/photos/side-{gateway_index}-{number}" for number in range(128)]
            responses = cluster.send_requests("PUT", paths, b"x", gateway_index)
            acknowledged.append(
                [path for path, (status, _) in zip(paths, responses, strict=False) if status == 200]
            )
        if original.is_running():
            copy.stop()
        cluster.cut_links([])
        time.sleep(8)
        paths = sum(acknowledged, [])
        poll_until(
            lambda: all(status in (200, 404) for status, _ in cluster.send_requests("GET", paths)),
            20,
        )
        missing_count = sum(status == 404 for status, _ in cluster.send_requests("GET", paths))
        panicked = [
            node.name for node in cluster.index_nodes if "panicked" in node.log_file.read_text()
        ]
        return missing_count == 0 and not panicked, (
            f"acknowledged_put_counts={[len(side) for side in acknowledged]}, "
            f"no_such_key_count={missing_count}, panicked={panicked}"
        )


run_case(check_copy)
