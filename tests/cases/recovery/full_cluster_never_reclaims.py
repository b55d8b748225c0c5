"""Deleting the objects of a full cluster must free its disks, so that uploads resume.

The cluster has 10 storage nodes with 12 disks each. While they are full, the index nodes restart
together. --restore restores the index from the archive instead, and --bulk-delete only deletes
without pauses. --control leaves all three out.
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
    retry_request,
    run_case,
)

NODE_COUNT = int(os.environ.get("NODE_COUNT", 10))
DISKS_PER_NODE = int(os.environ.get("DISKS_PER_NODE", 12))
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 60))
BODY = os.urandom(1 << 20)


def try_put(client, key, body):
    try:
        return bool(client.put_object(Bucket="photos", Key=key, Body=body))
    except (BotoCoreError, ClientError):
        return False


def fill_disks(client):
    keys, numbers = [], itertools.count()

    def put_until_refused(body):
        failure_count = 0
        while failure_count < 6:
            key = f"key-{next(numbers)}"
            if try_put(client, key, body):
                keys.append(key)
                failure_count = 0
            else:
                failure_count += 1
                time.sleep(0.3)

    for body in BODY, BODY[: 200 << 10]:
        map_concurrently(put_until_refused, [body] * 4)
    return keys


def check_reclamation(cluster, directories):
    def get_free_percent():
        usages = [shutil.disk_usage(directory) for directory in directories]
        return round(
            100 * sum(usage.free for usage in usages) / sum(usage.total for usage in usages), 1
        )

    client = cluster.create_cluster()
    retry_request(lambda: client.create_bucket(Bucket="photos"))
    cluster.fill_index(3000)
    keys = fill_disks(client)
    print_progress(f"{len(keys)} objects fill the disks; {get_free_percent()}% is free")
    is_bulk_delete = "--bulk-delete" in sys.argv and not IS_CONTROL
    if "--restore" in sys.argv and not IS_CONTROL:
        cluster.restore_index()
        cluster.run_admin("release-reclamation")
    elif not IS_CONTROL and not is_bulk_delete:
        # The shards are archived at each whole second.
        time.sleep(1.2 - time.time() % 1)
        client.delete_objects(
            Bucket="photos", Delete={"Objects": [{"Key": f"absent-{n}"} for n in range(30)]}
        )
        cluster.stop_nodes(*cluster.index_names, signal_number=signal.SIGTERM)
        cluster.start_nodes(*cluster.index_names)
    time.sleep(3)

    def delete_object(key):
        retry_request(lambda: client.delete_object(Bucket="photos", Key=key))
        time.sleep(0 if is_bulk_delete else 0.015)

    map_concurrently(delete_object, keys, 8 if is_bulk_delete else 1)
    deleted_at = time.monotonic()
    print_progress("deleted all of them")
    while get_free_percent() < 50 and time.monotonic() < deleted_at + WAIT_SECONDS:
        time.sleep(1)
    for problem in cluster.get_status()["problems"]:
        print_progress("status:", problem[:200])
    try:
        reclaim_output = cluster.run_admin("reclaim", check=False, timeout_seconds=40).output
    except subprocess.TimeoutExpired:
        reclaim_output = "no result in 40 s"
    print_progress("reclaim:", reclaim_output[:400])
    success_count = sum(try_put(client, f"new-{number}", BODY) for number in range(20))
    return get_free_percent() < 50, (
        f"{time.monotonic() - deleted_at:.0f} s after all {len(keys)} large objects were deleted, "
        f"{get_free_percent()}% of the disks is free, and {success_count} of 20 PUTs succeed"
    )


def find_violation():
    with Cluster(
        storage_count=NODE_COUNT, role_keys={"storage": {"group_size": "1MiB", "threads": 1}}
    ) as cluster:
        directories = []
        try:
            for name in cluster.storage_names:
                paths = [
                    str(cluster.directory / name / f"disk-{number}")
                    for number in range(DISKS_PER_NODE)
                ]
                cluster.node_keys[name] = {"data_dir": paths}
                for path in paths:
                    os.makedirs(path)
                    subprocess.run(
                        ["mount", "-t", "tmpfs", "-o", "size=12m", "tmpfs", path], check=True
                    )
                    directories.append(path)
            return check_reclamation(cluster, directories)
        finally:
            cluster.stop_nodes(*cluster.processes)
            subprocess.run(["umount", *directories], check=False)


run_case(find_violation)
