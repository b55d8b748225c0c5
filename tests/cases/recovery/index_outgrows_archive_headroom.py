"""Deleting the objects of a full cluster must free its disks, so that uploads resume.

Uploads fill 36 disks, and clients then tag small objects. --node-down leaves out the tags: on 120
disks, it stops one storage node that holds the archive, and restarts the index nodes. --no-headroom
leaves out the tags, takes the headroom of 4 disks with other files, and restarts all nodes. That is
the state of a cluster that 0.4.0 has filled. --control has no trigger.

Two known issues extend --no-headroom. With --no-parity, the archive has no copy to give up. With
--growing-files, the other files keep taking every free block.
"""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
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

IS_NODE_DOWN = "--node-down" in sys.argv
LACKS_PARITY, HAS_GROWING_FILES = "--no-parity" in sys.argv, "--growing-files" in sys.argv
IS_KNOWN_ISSUE = LACKS_PARITY or HAS_GROWING_FILES
LACKS_HEADROOM = "--no-headroom" in sys.argv or IS_KNOWN_ISSUE
DEFAULTS = (6, 6, 20, 500, 800)
if IS_NODE_DOWN:
    DEFAULTS = (10, 12, 12, 1500, 0)
elif LACKS_HEADROOM:
    DEFAULTS = (4, 1, 64, 12000, 0)
NAMES = "NODE_COUNT", "DISKS_PER_NODE", "DISK_MIB", "ROW_COUNT", "TAG_COUNT"
NODE_COUNT, DISKS_PER_NODE, DISK_MIB, ROW_COUNT, TAG_COUNT = (
    int(os.environ.get(name, default)) for name, default in zip(NAMES, DEFAULTS, strict=True)
)
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 4 if LACKS_HEADROOM else 1))
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 25 if IS_KNOWN_ISSUE else 60))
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


def grow_file(path):
    while path.exists():
        with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
            file.write(bytes(shutil.disk_usage(path.parent).free))
        time.sleep(0.005)


def restart_nodes(cluster, client, names, take_headroom=lambda: None):
    # The shards are archived at each whole second, so this change precedes the restart unarchived.
    time.sleep(1.2 - time.time() % 1)
    if "--idle" not in sys.argv:
        objects = [{"Key": f"absent-{number}"} for number in range(30)]
        client.delete_objects(Bucket="photos", Delete={"Objects": objects})
    take_headroom()
    cluster.stop_nodes(*names, signal_number=signal.SIGTERM)
    cluster.start_nodes(*names)


def check_reclamation(cluster, directories):
    def get_free_percent():
        usages = [shutil.disk_usage(directory) for directory in directories]
        return 100 * sum(usage.free for usage in usages) // sum(usage.total for usage in usages)

    def wait_for_free_percent(deadline):
        while (free_percent := get_free_percent()) < 20 and time.monotonic() < deadline:
            time.sleep(1)
        return free_percent

    def count_archive_bytes(directory):
        return sum(path.stat().st_size for path in directory.glob("*archive"))

    def write_foreign_files():
        for directory in [] if IS_CONTROL else directories:
            length = shutil.disk_usage(directory).free - (1 << 20)
            (directory / "foreign.log").write_bytes(bytes(max(length, 0)))
            if HAS_GROWING_FILES:
                arguments = [directory / "foreign.log"]
                threading.Thread(target=grow_file, args=arguments, daemon=True).start()

    def put_tags(key):
        time.sleep(0.05)
        tags = [{"Key": f"tag-{number}", "Value": os.urandom(120).hex()} for number in range(10)]
        return try_request(client.put_object_tagging, key, Tagging={"TagSet": tags})

    client = cluster.create_cluster()
    retry_request(lambda: client.create_bucket(Bucket="photos"))
    small_bodies = {f"small-{number}": b"x" for number in range(TAG_COUNT)}
    put_objects(client, "photos", small_bodies)
    cluster.fill_index(ROW_COUNT)
    time.sleep(3)
    keys = fill_disks(client)
    print_progress(f"{len(keys)} objects fill the disks; {get_free_percent()}% is free")
    time.sleep(2)
    if LACKS_HEADROOM:
        restart_nodes(cluster, client, list(cluster.processes), write_foreign_files)
    elif IS_NODE_DOWN:
        if not IS_CONTROL:
            cluster.stop_nodes(max(directories, key=count_archive_bytes).parent.name)
            time.sleep(4)
        if "--no-restart" not in sys.argv:
            restart_nodes(cluster, client, cluster.index_names)
    elif not IS_CONTROL:
        accepted_count = sum(map_concurrently(put_tags, small_bodies, 4))
        print_progress(f"{accepted_count} of {TAG_COUNT} PutObjectTagging requests succeed")
    time.sleep(3)
    map_concurrently(
        lambda key: retry_request(lambda: client.delete_object(Bucket="photos", Key=key)), keys
    )
    deleted_at = time.monotonic()
    wait_for_free_percent(deleted_at + WAIT_SECONDS)
    for problem in cluster.get_status()["problems"]:
        print_progress("status:", problem[:150])
    success_count = sum(try_request(client.put_object, f"new-{n}", Body=BODY) for n in range(3))
    # These PUTs and the archive's new copies can briefly take space faster than it is freed.
    free_percent = wait_for_free_percent(deleted_at + WAIT_SECONDS)
    return free_percent < 15, (
        f"{time.monotonic() - deleted_at:.0f} s after all {len(keys)} large objects were deleted, "
        f"{free_percent}% of the disks is free, and {success_count} of 3 PUTs succeed"
    )


def find_violation():
    role_keys = {"storage": {"group_size": "1MiB", "threads": 1}}
    init_flags = ["--parity=0"] if LACKS_PARITY else []
    with Cluster(3, NODE_COUNT, SHARD_COUNT, init_flags, role_keys) as cluster:
        directories = []
        try:
            for name in cluster.storage_names:
                paths = [cluster.directory / name / f"disk-{n}" for n in range(DISKS_PER_NODE)]
                cluster.node_keys[name] = {"data_dir": list(map(str, paths))}
                for path in paths:
                    path.mkdir(parents=True)
                    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path]
                    subprocess.run(command, check=True)
                    directories.append(path)
            return check_reclamation(cluster, directories)
        finally:
            cluster.stop_nodes(*cluster.processes)
            subprocess.run(["umount", "--lazy", *directories], check=False)


run_case(find_violation)
