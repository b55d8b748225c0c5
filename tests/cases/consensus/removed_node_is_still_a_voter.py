"""`admin remove` must move everything off an index node before it reports the node as removed.

Trigger: with one replica per shard, a node that was just added is removed right after its first
promotion to voter. The control removes it 2 s later. The process is stopped once it is removed.
DOWN_TIMEOUT=30s widens the window from 100 ms, with the default of 5s, to 600 ms.
"""

import os
import signal
import time

from harness import Cluster, poll_until, run_case

DOWN_TIMEOUT = os.environ.get("DOWN_TIMEOUT", "30s")


def check_removal(is_control):
    with Cluster(
        1, [f"--down-timeout={DOWN_TIMEOUT}"], ["--index-replicas=1"], gateway_count=1
    ) as cluster:
        cluster.index_nodes[0]
        paths = [f"/photos/key-{number}" for number in range(256)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"x")

        def count_promotions():
            return sum(
                node.log_file.read_text().count("step=Promote") for node in cluster.index_nodes
            )

        def list_blocked_groups():
            return [group for group in cluster.get_status()["groups"] if group["leader"] is None]

        for attempt_number in range(1, 4 if is_control else 11):  # noqa: B007
            promotion_count = count_promotions()
            node = cluster.create_index_node()
            node.start()
            deadline = time.monotonic() + 20
            while count_promotions() == promotion_count:
                assert time.monotonic() < deadline
                time.sleep(0.002)
            time.sleep(2 if is_control else 0)
            result = cluster.run_command("admin", "remove", node.name)
            result.check_returncode()
            node.stop(signal.SIGTERM)
            if not poll_until(lambda: not list_blocked_groups(), 20):
                break
        exit_codes = [node.process.returncode]
        for _ in range(3):
            node.start()
            poll_until(lambda: not node.is_running(), 5)
            exit_codes.append(node.process.poll())
            node.stop()
        time.sleep(8)
        blocked = list_blocked_groups()
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        return not blocked, (
            f"attempt {attempt_number}: {result.stdout.strip()!r}; exit_codes with 3 "
            f"restarts={exit_codes}, failed_get_count="
            f"{failure_count} of {len(paths)}, "
            f"blocked={[(group['name'], group['voters']) for group in blocked]}"
        )


run_case(check_removal)
