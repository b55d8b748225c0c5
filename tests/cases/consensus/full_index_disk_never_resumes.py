"""An index replica whose disk was full must resume by itself once there is space.

Trigger: another file takes all free space of each index disk for 4 s, and is then deleted.
"""

import os
import shutil
import subprocess
import time

from harness import Cluster, poll_until, run_case
from load import Load

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "3"))
DISK = (os.environ.get("FILE_SYSTEM", "ext4"), int(os.environ.get("DISK_MIB", "320")))
RESUME_TIMEOUT_SECONDS = int(os.environ.get("RESUME_TIMEOUT_SECONDS", "45"))


def fill_disks(nodes):
    for number in range(4):
        for node in nodes:
            assert os.path.ismount(node.directory)
            space = os.statvfs(node.directory)
            byte_count = max(4096, space.f_bavail * space.f_frsize - (0 if number else 1 << 20))
            subprocess.run(
                ["fallocate", "-l", str(byte_count), node.directory / f"filler-{number}"],
                capture_output=True,
            )
    for node in nodes:
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={node.directory}/filler-last", "bs=4k", "count=1024"],
            capture_output=True,
        )


def check_resumption(is_control):
    init_arguments = [f"--index-replicas={REPLICA_COUNT}"]
    with Cluster(
        REPLICA_COUNT, init_arguments=init_arguments, disk=DISK, gateway_count=1
    ) as cluster:
        nodes, paths = cluster.index_nodes, [f"/registers/probe-{number}" for number in range(64)]

        def count_failures(method):
            return sum(
                status not in (200, 404) for status, _ in cluster.send_requests(method, paths, b"")
            )

        for round_number in range(1, 7):  # noqa: B007
            with Load(cluster, delay_seconds=0.002, metadata_bytes=1800, is_verbose=False):
                # As on any node that has been in use, the Raft log has a sealed file.
                time.sleep(3)
                assert poll_until(
                    lambda: all(len(list(node.directory.glob("*.raft"))) > 1 for node in nodes), 100
                )
                if not is_control:
                    fill_disks(nodes)
                time.sleep(4)
            for path in [path for node in nodes for path in node.directory.glob("filler-*")]:
                path.unlink()
            if not poll_until(lambda: count_failures("PUT") == 0, RESUME_TIMEOUT_SECONDS):
                break
        failure_count = count_failures("PUT")
        free_mib = [shutil.disk_usage(node.directory).free >> 20 for node in nodes]
        exit_codes = [node.process.poll() for node in nodes]
        print(cluster.get_status()["problems"])
        return failure_count == 0 and not any(exit_codes), (
            f"round {round_number}, up to {RESUME_TIMEOUT_SECONDS} s after the space was "
            f"freed: failed_put_count={failure_count} and "
            f"failed_get_count={count_failures('GET')} of {len(paths)}, free_mib={free_mib}, "
            f"exit_codes={exit_codes}"
        )


run_case(check_resumption)
