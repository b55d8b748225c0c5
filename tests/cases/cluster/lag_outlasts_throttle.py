"""Once `admin throttle` is removed, the replica must catch up, and so be able to form a quorum.

Trigger: index-0 is throttled to 5 entries per second during 1,500 PUTs. --control omits the
throttle.
"""

import time

from harness import Cluster, run_case


def check_lag(is_control):
    with Cluster(gateway_count=1, init_arguments=["--shards=1"]) as cluster:
        paths = [f"/photos/key-{number}" for number in range(1500)]
        cluster.store_objects(["/photos"], b"")
        if not is_control:
            cluster.run_command(
                "admin",
                "throttle",
                f"--node={cluster.index_nodes[0].address}",
                "--entries-per-second=5",
            ).check_returncode()
        cluster.store_objects(paths, b"first")
        cluster.run_command(
            "admin", "throttle", f"--node={cluster.index_nodes[0].address}"
        ).check_returncode()
        time.sleep(20)
        print(cluster.run_command("status").stdout[:700])
        cluster.index_nodes[1].stop()
        time.sleep(7)
        failure_count = sum(
            status != 200 for status, _ in cluster.send_requests("PUT", paths[:32], b"second")
        )
        return (
            failure_count == 0,
            "27 s after the throttle's removal, with index-1 down: "
            f"failed_put_count={failure_count} of 32",
        )


run_case(check_lag)
