"""Bytes of the index archive rot on one device, while the page cache still holds intact ones.

Expected: `admin scrub` repairs the damage or exits with 1, so none is left on the device.
`--control` evicts the archive files from the page cache before the scrub.
"""

import os
import re
import subprocess
import time

from disks import BUCKET, IS_CONTROL, mount_storage_disks, put_objects, run_case
from support import Cluster, wait_until


def list_snapshots(disk):
    return list(disk.mount_point.glob("index-0001-snapshot-*.archive"))


def find_device_offset(path):
    listing = subprocess.check_output(["xfs_bmap", path], text=True)
    return int(re.search(r"\[0\.\.\d+\]: (\d+)", listing)[1]) * 512 + 100


def evict_files(disks):
    for path in (path for disk in disks for path in disk.mount_point.glob("*.archive")):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_behaviour(directory, stack):
    disks = mount_storage_disks(directory, stack, 3, size_mib=320)
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=1", "--storage-nodes=3"))
    client = cluster.create_client()
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"photo/{index}" for index in range(100)], 100)
    # This writes a new snapshot, and removes the earlier one.
    cluster.run_command("admin", "reclaim").check_returncode()
    cluster.run_command("admin", "scrub").check_returncode()
    wait_until(lambda: all(len(list_snapshots(disk)) == 1 for disk in disks))
    disk = disks[0]
    (snapshot,) = list_snapshots(disk)
    subprocess.run(["sync", snapshot], check=True)
    intact_bytes = snapshot.read_bytes()
    with open(disk.image, "r+b") as image:
        os.pwrite(image.fileno(), os.urandom(16), find_device_offset(snapshot))
    if IS_CONTROL:
        evict_files(disks)
    scrub_code = cluster.run_command("admin", "scrub").returncode
    time.sleep(8)
    evict_files(disks)
    is_damaged = snapshot.exists() and snapshot.read_bytes() != intact_bytes
    message = f"scrub exit={scrub_code}; the damaged snapshot is still in use: {is_damaged}"
    return scrub_code == 1 or not is_damaged, message


run_case(check_behaviour)
