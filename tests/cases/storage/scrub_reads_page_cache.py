"""Bytes rot on one device, below fragments that were read recently.

Expected: `admin scrub` repairs the damage or exits with 1, so none is left on the device.
`--control` evicts the group files from the page cache before the scrub.
"""

import mmap
import os
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
    run_fsck,
)
from support import KIB, Cluster

KEYS, SIZE = [f"photo/{index}" for index in range(40)], 200 * KIB
BLOCK_LENGTH = 4096


def corrupt_device(disk):
    """Changes one payload byte of each aligned record, in the image below the file system."""
    corrupt_count = 0
    with open(disk.image, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        for offset in range(0, len(image), BLOCK_LENGTH):
            head = os.pread(file.fileno(), 64, offset)
            if head.startswith(b"R\x02") and b"photo/" in head:
                image[offset + 2 * BLOCK_LENGTH] ^= 1
                corrupt_count += 1
    return corrupt_count


def evict_group_files(disk):
    for path in disk.mount_point.glob("*.group"):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_behaviour(directory, stack):
    disk = mount_storage_disks(directory, stack, 4, size_mib=320)[0]
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=4", "--storage-nodes=4"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    time.sleep(2)
    put_objects(client, KEYS, SIZE)
    assert cluster.run_command("admin", "scrub").returncode == 0
    assert run_fsck(cluster, "--read-data")["corrupt_fragment_count"] == 0
    corrupt_count = corrupt_device(disk)
    assert corrupt_count > 0, f"image={disk.image} holds no record"
    if IS_CONTROL:
        evict_group_files(disk)
    scrub_code = cluster.run_command("admin", "scrub").returncode
    found_count = run_fsck(cluster, "--read-data", "--check-only")["corrupt_fragment_count"]
    evict_group_files(disk)
    left_count = run_fsck(cluster, "--read-data", "--check-only")["corrupt_fragment_count"]
    message = (
        f"{corrupt_count} records corrupted; scrub exit={scrub_code}; fsck --read-data then finds "
        f"{found_count} corrupt fragments, and {left_count} once the page cache is evicted"
    )
    return scrub_code == 1 or left_count == 0, message


run_case(check_behaviour)
