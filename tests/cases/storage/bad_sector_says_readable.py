"""Two disks of an object are lost for good, and a third has one unreadable sector in its fragment.

The sector is moved to the end of the loop device by a reflink, and the device is then shortened.
Expected: `remove-unreadable` does not answer "Every object is readable." while a GET fails and
`fsck --read-data` lists the key. `--control` corrupts the same sector instead.
"""

import os
import re
import subprocess
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    count_read_results,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
    run_program,
)
from support import KIB, Cluster

KEYS, SIZE, BLOCK_LENGTH = ["photo"], 800 * KIB, 4096


def reserve_last_block(disk):
    """Returns a file that holds the last free block of `disk`, and that block's device offset."""
    disk.fill()
    filler, holder = disk.mount_point / "other-data", disk.mount_point / "lost+found" / "block"
    listing = subprocess.check_output(["xfs_bmap", filler], text=True)
    extents = re.findall(r"\[\d+\.\.(\d+)\]: \d+\.\.(\d+)", listing)
    last_extent = max(extents, key=lambda ends: int(ends[1]))
    file_offset, device_offset = ((int(sector) + 1) * 512 - BLOCK_LENGTH for sector in last_extent)
    os.truncate(filler, file_offset + BLOCK_LENGTH)
    run_program("fallocate", "--collapse-range", "--offset=0", f"--length={file_offset}", filler)
    holder.parent.mkdir()
    return filler.rename(holder), device_offset


def find_largest_group(disk):
    return max(disk.mount_point.glob("*.group"), key=lambda path: path.stat().st_blocks)


def damage_sector(disk, holder, device_offset):
    group = find_largest_group(disk)
    with open(holder, "r+b") as file:
        file.write(os.urandom(BLOCK_LENGTH))
    run_program("xfs_io", "-c", f"reflink {holder} 0 {100 * KIB} 4096", "-c", "fsync", group)
    if not IS_CONTROL:
        os.truncate(disk.image, device_offset)
        run_program("losetup", "--set-capacity", disk.find_device())


def check_behaviour(directory, stack):
    disks = mount_storage_disks(directory, stack, 8, 400)
    last_blocks = [reserve_last_block(disk) for disk in disks]
    cluster = stack.enter_context(Cluster(directory / "cluster", "--shards=4"))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, SIZE)
    nodes = cluster.list_nodes("storage")
    indexes = [i for i, disk in enumerate(disks) if find_largest_group(disk).stat().st_blocks > 300]
    damaged_index, *lost_indexes = indexes[:3]
    cluster.stop_node(nodes[damaged_index])
    damage_sector(disks[damaged_index], *last_blocks[damaged_index])
    cluster.start_node(nodes[damaged_index])
    for index in lost_indexes:
        cluster.stop_node(nodes[index])
    time.sleep(8)
    for index in lost_indexes:
        cluster.run_command("admin", "drain", "--no-wait", nodes[index]["name"]).check_returncode()
    time.sleep(5)
    results = count_read_results(cluster.create_client(), KEYS, SIZE)
    fsck = cluster.run_command("admin", "fsck", "--read-data")
    time.sleep(7)
    status = cluster.get_status()
    removal = cluster.run_command("admin", "remove-unreadable")
    message = (
        f"GETs: {results}; fsck --read-data exit={fsck.returncode}; health={status['health']}; "
        f"remove-unreadable exit={removal.returncode} {removal.stdout!r}"
    )
    return "ok" in results or "Every object is readable" not in removal.stdout, message


run_case(check_behaviour)
