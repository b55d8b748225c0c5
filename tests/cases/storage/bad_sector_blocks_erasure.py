"""One sector in the payload of a live 12 KB object is unreadable. Other objects are then erased.

Expected: the record is rebuilt from its two other copies, and the erasure gets its receipt.
With `--before-erased` the next record is an erased one. `--control` has no bad sector.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import sys
import time

from bad_sectors import BLOCK_LENGTH, BadSectorDisk
from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case, wait_until


def damage_live_payload(disk):
    """Chooses the sector that holds the end of a live record, and the next record's head."""
    group = max(disk.mount_point.glob("*.group"), key=lambda path: path.stat().st_size)
    next_prefix = b"erased" if "--before-erased" in sys.argv else b"kept"
    heads = re.finditer(rb"(kept|erased)/\d", group.read_bytes())
    offset = next(
        head.start()
        for previous, head in itertools.pairwise(heads)
        if (previous[1], head[1]) == (b"kept", next_prefix) and head.start() % BLOCK_LENGTH > 500
    )
    disk.bad_blocks[disk.list_blocks(group)[offset // BLOCK_LENGTH]] = 1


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
        cluster.stop_nodes("storage-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            damage_live_payload(disk)
        disk.unmount()  # Drops the page cache.
        disk.mount()
        cluster.start_nodes("storage-0")
        time.sleep(3)
        erase = cluster.run_admin("erase", "photos/erased/", "--no-wait", "--deadline=0s")

        def get_erasure_state():
            receipt = cluster.run_admin("get-erasure", json.loads(erase.stdout)["id"])
            return json.loads(receipt.stdout)["state"]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: get_erasure_state() == "erased", 40)
        state, status = get_erasure_state(), cluster.get_status()
        groups = disk.mount_point.glob("*.list")
        name_count = sum(path.read_bytes().count(b"erased/") for path in groups)
        return state != "erased" or name_count > 0, (
            f"the erasure is {state}; {name_count} erased names remain on the disk; "
            f"health={status['health']} {status['problems']}"
        )


run_case(find_violation)
