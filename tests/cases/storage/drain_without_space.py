"""Drains a node whose fragments do not fit on the remaining disks.

Expected: the command refuses, and uploads continue. `--control` drains a cluster that has the
space.
"""

import itertools
import shutil
import subprocess
import time

from botocore.exceptions import ClientError
from disks import BUCKET, IS_CONTROL, create_retrying_client, mount_tmpfs, put_objects, run_case
from support import KIB, MIB, Cluster

NODE_COUNT, DISK_MIB = 4, 200


def check_behaviour(directory, stack):
    mounts = [
        stack.enter_context(mount_tmpfs(directory / "cluster" / f"storage-{index}", DISK_MIB))
        for index in range(NODE_COUNT)
    ]
    cluster = Cluster(directory / "cluster", "--shards=4", f"--storage-nodes={NODE_COUNT}")
    client = create_retrying_client(stack.enter_context(cluster))
    client.create_bucket(Bucket=BUCKET)

    def list_used_percents():
        return [shutil.disk_usage(mount).used * 100 // (DISK_MIB * MIB) for mount in mounts]

    for batch in itertools.count():
        if sum(list_used_percents()) / NODE_COUNT >= (40 if IS_CONTROL else 78):
            break
        put_objects(client, [f"photo/{batch}/{index}" for index in range(8)], 500 * KIB)
    time.sleep(6)
    before = (list_used_percents(), cluster.get_status()["health"])
    try:
        drain = cluster.run_command("admin", "drain", "storage-0", timeout_seconds=60)
        outcome = f"exit={drain.returncode} {(drain.stdout + drain.stderr).strip()!r}"
    except subprocess.TimeoutExpired:
        outcome = "was accepted and still runs after 60 s"
    refused_count = 0
    for index in range(20):
        try:
            cluster.create_client().put_object(
                Bucket=BUCKET, Key=f"new/{index}", Body=bytes(200 * KIB)
            )
        except ClientError:
            refused_count += 1
    message = (
        f"before: (used_percents, health)={before}; the drain {outcome}; after: "
        f"{list_used_percents()}, {cluster.get_status()['health']}, {refused_count} of 20 "
        "PUTs refused"
    )
    return outcome.startswith("exit") and refused_count == 0, message


run_case(check_behaviour)
