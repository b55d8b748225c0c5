"""A disk that is moved to a new machine must be refused or adopted, and leave its former node
working.

Trigger: a new node starts with one of a two-disk node's directories. --control gives it an empty
one.
"""

import json
import os
import signal
import time

from harness import Cluster, run_case, wait_until


def check_move(is_control):
    with Cluster(
        gateway_count=1,
        index_arguments=[f"--repair-delay={os.environ.get('REPAIR_DELAY', '10s')}"],
        init_arguments=["--shards=8"],
    ) as cluster:
        moved_directory = cluster.directory / "second-disk"
        source = cluster.create_node("storage", "source", [f"--data-dir={moved_directory}"])
        source.start()
        wait_until(lambda: source.is_ready() and cluster.is_healthy())
        time.sleep(2)
        paths = [f"/photos/key-{number}" for number in range(100)]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects(paths, os.urandom(100_000))
        source.stop(signal.SIGTERM)
        source.arguments = []
        source.start()
        wait_until(source.is_ready)
        target = cluster.create_node("storage", "target")
        if not is_control:
            moved_directory.rename(target.directory)
        target.start()
        names, failure_count, started_at = [], 0, time.monotonic()
        while time.monotonic() - started_at < 70:
            time.sleep(2)
            failure_count += sum(
                status != 200
                for status, _ in cluster.send_requests(
                    "PUT", [f"{path}-new" for path in paths[:8]], b"x"
                )
            )
            cluster_map = json.loads(cluster.run_command("admin", "show-map").stdout)
            current = sorted(
                {node.get("descriptor", node)["name"] for node in cluster_map["nodes"].values()}
                & {"source", "target"}
            )
            if names[-1:] != [current]:
                names.append(current)
        status = cluster.get_status()
        report = json.loads(cluster.run_command("admin", "fsck", "--json", "--check-only").stdout)
        print(cluster.run_command("status").stdout[:900])
        return all("source" in entry for entry in names), (
            f"in 70 s the map had {names}; both run: "
            f"{source.is_running() and target.is_running()}; problems={status['problems']}, "
            f"degraded_chunk_count={report['degraded_chunk_count']}, "
            f"failed_put_count={failure_count}"
        )


run_case(check_move)
