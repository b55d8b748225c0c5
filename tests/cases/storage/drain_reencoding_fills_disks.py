"""Two of five half-empty nodes are drained, so each chunk of 2+2 is re-encoded as three copies.

Expected: the command refuses the second drain, whose copies do not fit, and uploads continue.
`--fits` starts with disks that are 30% full, so the copies take 75%, and `--control` with 15%.
"""

import itertools
import os
import shutil
import sys
import time

from botocore.exceptions import ClientError
from disks import BUCKET, IS_CONTROL, create_retrying_client, mount_tmpfs, put_objects, run_case
from support import KIB, MIB, Cluster

NODE_COUNT, DISK_MIB = 5, int(os.environ.get("DISK_MIB", "200"))
USED_PERCENT = 15 if IS_CONTROL else 30 if "--fits" in sys.argv else 46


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
        if sum(list_used_percents()) / NODE_COUNT >= USED_PERCENT:
            break
        put_objects(client, [f"photo/{batch}/{index}" for index in range(8)], 500 * KIB)
    time.sleep(6)
    cluster.run_command("admin", "drain", "storage-0").check_returncode()
    time.sleep(6)
    used_percents = list_used_percents()
    drain = cluster.run_command("admin", "drain", "storage-1")
    time.sleep(10)
    refused_count, single_attempt_client = 0, cluster.create_client()
    for index in range(20):
        try:
            single_attempt_client.put_object(Bucket=BUCKET, Key=f"{index}", Body=bytes(200 * KIB))
        except ClientError:
            refused_count += 1
    message = (
        f"used_percents={used_percents}; the second drain: exit={drain.returncode} "
        f"{drain.stderr[:50]!r}; then {list_used_percents()}, {cluster.get_status()['health']}, "
        f"{refused_count} of 20 PUTs refused"
    )
    return "waits for free space" not in drain.stderr and refused_count == 0, message


run_case(check_behaviour)
