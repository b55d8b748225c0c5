"""The writes of one disk never return. The cluster marks it failed, and rebuilds its fragments.

Expected: `admin reclaim` and `admin scrub` then finish, or exit with 1 and name the disk.
`--control` lets the disk fail with EIO instead. `--early` starts both commands right after the
fault.
"""

import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    get_disk_status,
    mount_storage_disks,
    put_objects,
    run_case,
)
from support import KIB, Cluster, wait_until

TIMEOUT_SECONDS = 75


def check_behaviour(directory, stack):
    disk = mount_storage_disks(directory, stack, 8)[0]
    flags = ["--shards=4", "--index-args=--repair-delay 5s", "--storage-args=--disk-timeout 5s"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    stack.callback(disk.thaw)
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, [f"before/{index}" for index in range(100)], 200 * KIB)
    disk.shut_down() if IS_CONTROL else disk.freeze()
    numbers = itertools.count()

    def is_evacuated():
        put_objects(client, [f"after/{next(numbers)}"], 200 * KIB)
        return get_disk_status(cluster.get_status(), "storage-0")["state"] == "evacuated"

    def run_pass(name):
        try:
            result = cluster.run_command("admin", name, timeout_seconds=TIMEOUT_SECONDS)
            return f"{name}: exit={result.returncode} {result.stderr[-200:]!r}"
        except subprocess.TimeoutExpired:
            return f"{name}: still runs after {TIMEOUT_SECONDS} s"

    if "--early" not in sys.argv:
        wait_until(is_evacuated)
    with ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(run_pass, ["reclaim", "scrub"]))
    status = cluster.get_status()
    message = (
        f"{outcomes}; health={status['health']} "
        f"disk={get_disk_status(status, 'storage-0')['state']}"
    )
    return all("exit=" in outcome for outcome in outcomes), message


run_case(check_behaviour)
