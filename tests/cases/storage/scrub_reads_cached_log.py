"""Bytes of the Raft log rot on one index node's device, below pages that are cached.

Expected: `admin scrub` discards the damaged log file or exits with 1.
`--control` evicts the log files from the page cache before the scrub.
"""

import mmap
import os

from disks import BUCKET, IS_CONTROL, LoopDisk, create_retrying_client, put_objects, run_case
from support import Cluster

KEY, BLOCK_LENGTH = b"photo/marker", 4096


def find_log_file(disk):
    return next(path for path in disk.mount_point.rglob("*.raft") if KEY in path.read_bytes())


def evict_file(path):
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def corrupt_device(disk, path):
    """The store holds the key too, so the search is for the log's whole block."""
    content = path.read_bytes()
    start = content.index(KEY) // BLOCK_LENGTH * BLOCK_LENGTH
    block = content[start : start + BLOCK_LENGTH]
    with open(disk.image, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        offset = image.find(block)
        assert offset >= 0, f"image={disk.image} lacks offset={start} of path={path}"
        image[offset + content.index(KEY) - start] ^= 1


def check_behaviour(directory, stack):
    disk = stack.enter_context(
        LoopDisk(directory / "index-0.img", directory / "cluster" / "index-0", 1000)
    )
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=1", "--storage-nodes=4"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [KEY.decode(), *(f"photo/{index}" for index in range(100))], 100)
    assert cluster.run_command("admin", "scrub").returncode == 0
    path = find_log_file(disk)
    content = path.read_bytes()
    corrupt_device(disk, path)
    assert path.read_bytes() == content, f"path={path} is not cached"
    if IS_CONTROL:
        evict_file(path)
    scrub_code = cluster.run_command("admin", "scrub").returncode
    is_kept = path.exists()
    if is_kept:
        evict_file(path)
        assert path.read_bytes() != content, f"path={path} was not damaged"
    message = f"scrub exit={scrub_code}; the damaged log file is kept: {is_kept}"
    return scrub_code == 1 or not is_kept, message


run_case(check_behaviour)
