"""On full index disks reads continue, and a full replica resumes by itself.

Trigger: another file fills the disk of index-0, which is then restarted with SIGTERM. --control
omits the restart.
"""

import os
import signal
import time

from harness import Cluster, poll_until, run_case


def check_restart(is_control):
    with Cluster(gateway_count=1, disk=(os.environ.get("FILE_SYSTEM", "ext4"), 400)) as cluster:
        node = cluster.index_nodes[0]
        cluster.store_objects(["/photos"], b"")
        cluster.store_objects([f"/photos/key-{number}" for number in range(64)], b"first")
        assert os.path.ismount(node.directory)
        with open(node.directory / "filler", "ab", buffering=0) as file:
            for length in (1 << 20, 1 << 10):
                try:
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
                except OSError:
                    pass
        time.sleep(3)
        if not is_control:
            node.stop(signal.SIGTERM)
            node.start()
        time.sleep(8)
        (node.directory / "filler").unlink()
        is_healthy = poll_until(cluster.is_healthy, 25)
        print(node.log_file.read_text().partition("Stack backtrace")[0][-600:])
        return (
            is_healthy,
            f"25 s after the space was freed: is_healthy={is_healthy}, "
            f"exit_code={node.process.poll()}",
        )


run_case(check_restart)
