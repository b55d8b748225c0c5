"""With one of three replicas down, a SIGTERM restart of another does not block the shard.

Trigger: the third replica keeps running, but its packets to the stopping one are lost for 0.5 s.
--control loses them 3 s before the SIGTERM.
"""

import os
import signal
import time

from harness import Cluster, run_case


def check_restart(is_control):
    with Cluster(gateway_count=1) as cluster:
        paths = [f"/photos/key-{number}" for number in range(64)]
        first, second, third = cluster.index_nodes
        cluster.store_objects(["/photos"], b"")
        first.stop()
        time.sleep(7)
        cluster.store_objects(paths, b"first")
        half_seconds = float(os.environ.get("LOSS_SECONDS", "0.5")) / 2
        cluster.cut_links([(third, second)])
        time.sleep(half_seconds)
        log_length = second.log_file.stat().st_size
        if not is_control:
            second.process.send_signal(signal.SIGTERM)
        time.sleep(half_seconds)
        cluster.cut_links([])
        if is_control:
            time.sleep(3)
            second.process.send_signal(signal.SIGTERM)
        exit_code = second.process.wait(60)
        print(
            [
                line
                for line in second.log_file.read_text()[log_length:].splitlines()
                if "WARN groupstore" in line
            ][:5]
        )
        second.start()
        time.sleep(20)
        failure_count = sum(status != 200 for status, _ in cluster.send_requests("GET", paths))
        print(cluster.get_status()["problems"])
        return (
            failure_count == 0,
            f"exit_code={exit_code}; 20 s after the restart: "
            f"failed_get_count={failure_count} of {len(paths)}",
        )


run_case(check_restart)
