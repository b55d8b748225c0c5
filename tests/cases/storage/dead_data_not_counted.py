"""All objects of a cluster are deleted.

Expected: within 45 s the disks free the space. Default trigger: the objects have 200 bytes. With
`--long-keys` their keys have 1,000 bytes, and the groups have the default size. With `--restart` or
`--kill` they have 200 KiB, and the storage nodes get SIGTERM or SIGKILL once they have counted the
deletions, and are started again. With `--early-restart` they get SIGTERM 1 s after the deletions,
and reclamation is not held. `--control` has no trigger.
"""

import contextlib
import signal
import sys
import time

from disks import (
    BUCKET,
    IS_CONTROL,
    create_retrying_client,
    mount_storage_disks,
    put_objects,
    run_case,
)
from support import KIB, Cluster, wait_until

HAS_RESTART = bool({"--restart", "--kill", "--early-restart"} & set(sys.argv)) and not IS_CONTROL
HAS_HOLD = HAS_RESTART and "--early-restart" not in sys.argv
SIZE, OBJECT_COUNT = (200 * KIB, 600) if HAS_RESTART or IS_CONTROL else (200, 8000)
if "--restart" in sys.argv:
    # So few releases are saved only by the shutdown.
    OBJECT_COUNT = 15
KEY_LENGTH = 1000 if "--long-keys" in sys.argv else 0


def check_behaviour(directory, stack):
    mount_storage_disks(directory, stack, 3)
    flags = ["--shards=4", "--storage-nodes=3"]
    flags += [] if HAS_RESTART or KEY_LENGTH else ["--storage-args=--group-size 4MiB"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    objects = [{"Key": f"object/{index}".ljust(KEY_LENGTH, "k")} for index in range(OBJECT_COUNT)]
    put_objects(client, [entry["Key"] for entry in objects], SIZE)

    def sum_allocated_kib():
        total_kib = 0
        for path in cluster.directory.glob("storage-*/*.group"):
            with contextlib.suppress(FileNotFoundError):
                total_kib += path.stat().st_blocks // 2
        return total_kib

    def sum_dead_kib():
        disks = cluster.get_status()["maintenance"]["disks"].values()
        return sum(disk["dead_bytes"] for disk in disks) // KIB

    initial_kib = sum_allocated_kib()
    if HAS_HOLD:
        # Otherwise the disks might free the bytes before they stop.
        cluster.run_command("admin", "hold-reclamation").check_returncode()
    for start in range(0, OBJECT_COUNT, 1000):
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects[start : start + 1000]})
    assert client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0
    if HAS_HOLD:
        wait_until(lambda: sum_dead_kib() >= 3 * OBJECT_COUNT * SIZE // KIB)
    elif HAS_RESTART:
        time.sleep(1)
    if HAS_RESTART:
        for node in cluster.list_nodes("storage"):
            cluster.stop_node(node, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
            cluster.start_node(node)
    if HAS_HOLD:
        wait_until(lambda: cluster.run_command("admin", "release-reclamation").returncode == 0)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: sum_allocated_kib() <= initial_kib * 0.4, 45)
    final_kib = sum_allocated_kib()
    message = (
        f"no object is left; groups take {final_kib} of formerly {initial_kib} KiB; "
        f"dead_bytes={sum_dead_kib()} KiB"
    )
    return final_kib <= initial_kib * 0.4, message


run_case(check_behaviour)
