"""One block of a table file of one index replica, the shard's leader, fails with EIO.

The block is moved to the end of the loop device by a reflink, and the device is then shortened.
Expected: the node gives up its leadership, and the other replicas serve every key. `--control`
corrupts the same block instead.
"""

import os
import re
import subprocess
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    LoopDisk,
    count_read_results,
    create_retrying_client,
    put_objects,
    run_case,
    run_program,
)
from support import Cluster

KEYS, SIZE, BLOCK_LENGTH = [f"photo/{index}" for index in range(1000)], 100, 4096


def reserve_last_block(disk):
    """Returns a file that holds the last free block of `disk`, and that block's device offset."""
    disk.fill()
    filler, holder = disk.mount_point / "other-data", disk.mount_point / "lost+found" / "block"
    listing = subprocess.check_output(["xfs_bmap", filler], text=True)
    extents = re.findall(r"\[\d+\.\.(\d+)\]: \d+\.\.(\d+)", listing)
    file_offset, device_offset = (
        (int(sector) + 1) * 512 - BLOCK_LENGTH
        for sector in max(extents, key=lambda ends: int(ends[1]))
    )
    os.truncate(filler, file_offset + BLOCK_LENGTH)
    run_program("fallocate", "--collapse-range", "--offset=0", f"--length={file_offset}", filler)
    holder.parent.mkdir()
    return filler.rename(holder), device_offset


def check_behaviour(directory, stack):
    names = [f"index-{index}" for index in range(3)]
    disks = {
        name: stack.enter_context(
            LoopDisk(directory / f"{name}.img", directory / "cluster" / name, 1000)
        )
        for name in names
    }
    last_blocks = {name: reserve_last_block(disk) for name, disk in disks.items()}
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=1", "--storage-nodes=4"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    # Otherwise a new cluster's first periodic verification would follow after 60 s.
    assert cluster.run_command("admin", "scrub").returncode == 0
    # This moves the rows from memory to a table file.
    assert cluster.run_command("admin", "reclaim").returncode == 0
    name = re.search(r"^0 +(index-\d)", cluster.run_command("status", "--all").stdout, re.M)[1]
    disk, (holder, device_offset) = disks[name], last_blocks[name]
    table = max(disk.mount_point.glob("store/*.sst"), key=lambda path: path.stat().st_size)
    offset = table.stat().st_size // 2 // BLOCK_LENGTH * BLOCK_LENGTH
    block = table.read_bytes()[offset : offset + BLOCK_LENGTH]
    with open(holder, "r+b") as file:
        file.write(os.urandom(BLOCK_LENGTH) if IS_CONTROL else block)
    run_program("xfs_io", "-c", f"reflink {holder} 0 {offset} {BLOCK_LENGTH}", "-c", "fsync", table)
    if not IS_CONTROL:
        os.truncate(disk.image, device_offset)
        run_program("losetup", "--set-capacity", disk.find_device())
    with open(table, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    first_results = count_read_results(cluster.create_client(), KEYS, SIZE)
    time.sleep(75)
    status = cluster.get_status()
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    message = (
        f"GETs: {first_results}; 75 s later health={status['health']} {status['problems']}, "
        f"and GETs: {results}"
    )
    return results == {"ok": len(KEYS)}, message


run_case(check_behaviour)
