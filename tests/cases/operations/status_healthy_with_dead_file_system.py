"""`status` must not be healthy while every I/O of a storage disk has failed for twice
--disk-timeout.

The disk is an XFS image that is shut down, as XFS does after a device error. Clients only read, or
with --idle do nothing. With --control they write, which the disk's node notices.
"""

import contextlib
import os
import random
import subprocess
import sys
import time

from cases import IS_CONTROL, LocalCluster, run_case


def check_status(directory):
    image, mount_point = directory / "disk.img", directory / "cluster" / "storage-0"
    mount_point.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        for command in (
            ["truncate", "-s", "100G", image],
            ["mkfs.xfs", "-q", image],
            ["mount", "-o", "loop", image, mount_point],
        ):
            subprocess.run(command, check=True)
        stack.callback(subprocess.run, ["umount", mount_point])
        cluster = stack.enter_context(
            LocalCluster(directory / "cluster", "--gateways=1", "--shards=4")
        )
        client = cluster.create_client(retries={"total_max_attempts": 3})
        client.create_bucket(Bucket="photos")
        for index in range(100):
            client.put_object(Bucket="photos", Key=str(index), Body=os.urandom(100_000))
        time.sleep(3)
        assert (
            os.path.ismount(mount_point)
            and sum(path.stat().st_size for path in mount_point.glob("*.group")) > 100_000
        )
        subprocess.run(["xfs_io", "-x", "-c", "shutdown", mount_point], check=True)
        deadline = time.monotonic() + 70
        while time.monotonic() < deadline:
            if IS_CONTROL:
                client.put_object(
                    Bucket="photos", Key=f"later/{time.monotonic()}", Body=os.urandom(100_000)
                )
            elif "--idle" not in sys.argv:
                client.get_object(Bucket="photos", Key=str(random.randrange(10)))["Body"].read()
            time.sleep(0.1)
        status = cluster.get_status()
        disk = next(node["disks"][0] for node in status["nodes"] if node["name"] == "storage-0")
        observation = (
            f"after 70 s: {status['health']} {status['problems']}, survives "
            f"{status['tolerated_storage_failures']}; the disk is {disk['condition']}"
        )
        return status["health"] != "healthy", observation


run_case(check_status)
