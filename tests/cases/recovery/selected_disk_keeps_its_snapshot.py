"""A full cluster must give up an archive copy and reclaim space once all its nodes are up again.

Uploads fill the disks. The two snapshot holders with the lowest disk IDs are stopped, other files
take the archive's headroom, and the index restarts, so the shard needs a new snapshot. After 15 s
the two nodes return, and all objects are deleted. --control stops no storage node.

--replaced shows a known issue: in some runs, a snapshot with one copy replaces the old one while
the nodes are down.
"""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import time

from botocore.exceptions import BotoCoreError, ClientError
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    retry_request,
    run_case,
)

IS_REPLACED = "--replaced" in sys.argv
WAIT_SECONDS = 20 if IS_REPLACED else 60
FREE_BYTES = 256 << 10
BODY = os.urandom(1 << 20)


def try_request(send_request, key, **options):
    try:
        return bool(send_request(Bucket="photos", Key=key, **options))
    except (BotoCoreError, ClientError):
        return False


def fill_disks(client):
    keys, numbers = [], itertools.count()

    def put_until_refused(body):
        failure_count = 0
        while failure_count < 5:
            if try_request(client.put_object, key := f"key-{next(numbers)}", Body=body):
                keys.append(key)
                failure_count = 0
            else:
                failure_count += 1
                time.sleep(0.2)

    for body in BODY, BODY[: 60 << 10]:
        map_concurrently(put_until_refused, [body] * 4)
    return keys


def check_reclamation(cluster, directories):
    def get_free_percent():
        usages = [shutil.disk_usage(directory) for directory in directories]
        return 100 * sum(usage.free for usage in usages) // sum(usage.total for usage in usages)

    def wait_for_free_percent(deadline):
        while (free_percent := get_free_percent()) < 20 and time.monotonic() < deadline:
            time.sleep(1)
        return free_percent

    def list_holders(kind):
        return [d.name for d in directories if any(d.glob(f"index-0001-{kind}-*.archive"))]

    def print_holders(label):
        def sum_kib(directory, kind):
            return (
                sum(path.stat().st_size for path in directory.glob(f"index-0001-{kind}-*.archive"))
                >> 10
            )

        sizes = [
            (sum_kib(d, "snapshot"), sum_kib(d, "changes"), shutil.disk_usage(d).free >> 10)
            for d in directories
        ]
        print_progress(
            label, "KiB of (snapshot, changes, free):", sizes, f"removal_count={count_removals()}"
        )

    def count_removals():
        return sum(
            cluster.read_log(name).count("removing one copy") for name in cluster.index_names
        )

    def change_shard():
        key = small_keys.pop()
        retry_request(lambda: client.delete_object(Bucket="photos", Key=key))

    # Starts the storage nodes one by one, so that the disk IDs rise with the names.
    names, cluster.storage_names = cluster.storage_names, cluster.storage_names[:1]
    client = cluster.create_cluster()
    cluster.storage_names = names
    for name in names[1:]:
        cluster.start_nodes(name)
    time.sleep(1)
    retry_request(lambda: client.create_bucket(Bucket="photos"))
    small_keys = list(
        put_objects(client, "photos", {f"small-{number}": b"x" for number in range(5)})
    )
    cluster.fill_index(3000)
    # A new snapshot now, so that none is due while the nodes are down.
    change_shard()
    cluster.run_admin("reclaim")
    keys = fill_disks(client)
    time.sleep(2)
    print_holders(f"{len(keys)} objects fill the disks;")
    holders = list_holders("snapshot")
    assert len(holders) == 3 and holders[-1] != names[-1], holders
    stopped_names = [] if IS_CONTROL else holders[:-1]
    cluster.stop_nodes(*stopped_names, signal_number=signal.SIGTERM)
    time.sleep(2)
    if IS_REPLACED:
        change_shard()
        time.sleep(3)
    for directory in directories:
        foreign_bytes = max(shutil.disk_usage(directory).free - FREE_BYTES, 0)
        (directory / "foreign.log").write_bytes(bytes(foreign_bytes))
    # Starts a change file on the third holder, and on a disk with a higher ID.
    change_shard()
    time.sleep(3)
    paths = cluster.directory.glob("storage-*/index-0001-snapshot-*.archive")
    snapshot_count = len({path.name for path in paths})
    print_holders(f"{stopped_names} are down; snapshot_count={snapshot_count};")
    assert IS_CONTROL or IS_REPLACED or snapshot_count == 1, f"snapshot_count={snapshot_count}"
    # The shards are archived at each whole second, so this change precedes the restart unarchived.
    time.sleep(1.2 - time.time() % 1)
    change_shard()
    storage_names = cluster.list_running("storage")
    cluster.stop_nodes(*storage_names)
    change_shard()
    cluster.stop_nodes(*cluster.index_names, signal_number=signal.SIGTERM)
    cluster.start_nodes(*cluster.index_names, *storage_names)
    time.sleep(15)
    print_holders("before the nodes return;")
    cluster.start_nodes(*stopped_names)
    map_concurrently(
        lambda key: retry_request(lambda: client.delete_object(Bucket="photos", Key=key)), keys
    )
    deleted_at = time.monotonic()
    wait_for_free_percent(deleted_at + WAIT_SECONDS)
    print_holders("at the end;")
    for problem in cluster.get_status()["problems"]:
        print_progress("status:", problem[:220])
    success_count = sum(try_request(client.put_object, f"new-{n}", Body=BODY) for n in range(3))
    # These PUTs and the archive's new copies can briefly take space faster than it is freed.
    free_percent = wait_for_free_percent(deleted_at + WAIT_SECONDS)
    return free_percent < 15, (
        f"{time.monotonic() - deleted_at:.0f} s after all {len(keys)} large objects were deleted, "
        f"{free_percent}% of the disks is free, and {success_count} of 3 PUTs succeed"
    )


def find_violation():
    role_keys = {"storage": {"group_size": "1MiB", "threads": 1}}
    with Cluster(3, 6, 1, ["--parity=2"], role_keys) as cluster:
        directories = [cluster.directory / name for name in cluster.storage_names]
        try:
            for path in directories:
                path.mkdir()
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", path], check=True
                )
            return check_reclamation(cluster, directories)
        finally:
            cluster.stop_nodes(*cluster.processes)
            subprocess.run(["umount", "--lazy", *directories], check=False)


run_case(find_violation)
