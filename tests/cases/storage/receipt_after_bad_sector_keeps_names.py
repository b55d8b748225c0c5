"""One sector is unreadable: it holds the end of an erased 12 KB object, and a live one's head.

Expected: once the receipt says `erased`, no file on the disk has an erased name. Then `reclaim` and
`scrub` run, and the names are counted again. `--control` has no bad sector.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import time

from bad_sectors import BLOCK_LENGTH, BadSectorDisk
from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case, wait_until


def damage_record_boundary(disk):
    group = max(disk.mount_point.glob("*.group"), key=lambda path: path.stat().st_size)
    heads = re.finditer(rb"(kept|erased)/\d", group.read_bytes())
    offset = max(
        head.start()
        for previous, head in itertools.pairwise(heads)
        if (previous[1], head[1]) == (b"erased", b"kept") and head.start() % BLOCK_LENGTH > 500
    )
    disk.bad_blocks[disk.list_blocks(group)[offset // BLOCK_LENGTH]] = 1


def count_names(disk):
    counts = {}
    for path in disk.mount_point.glob("*.list"):
        counts[path.name] = path.read_bytes().count(b"erased/")
    return {name: count for name, count in counts.items() if count}


def find_violation():
    with contextlib.ExitStack() as stack:
        cluster = Cluster(storage_count=3)
        stack.callback(shutil.rmtree, cluster.directory)
        disk = BadSectorDisk(cluster.directory / "image", cluster.directory / "storage-0")
        stack.enter_context(disk)
        stack.callback(lambda: cluster.stop_nodes(*cluster.processes))
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        keys = [f"{'kept' if number % 4 else 'erased'}/{number}" for number in range(400)]
        put_objects(client, "photos", {key: os.urandom(12_000) for key in keys})
        cluster.run_admin("reclaim")  # Seals the group, which writes its record list.
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            damage_record_boundary(disk)
        disk.unmount()  # Drops the page cache.
        disk.mount()
        cluster.start_nodes("storage-0")
        time.sleep(3)
        erase = cluster.run_admin("erase", "photos/erased/", "--no-wait", "--deadline=0s")

        def is_erased():
            receipt = cluster.run_admin("get-erasure", json.loads(erase.stdout)["id"])
            return json.loads(receipt.stdout)["state"] == "erased"

        wait_until(is_erased)
        counts = count_names(disk)
        cluster.run_admin("reclaim")
        reclaimed_counts = count_names(disk)
        cluster.run_admin("scrub")
        return bool(counts), (
            f"erased names at the receipt: {counts}; after reclaim: {reclaimed_counts}; "
            f"after scrub: {count_names(disk)}"
        )


run_case(find_violation)
