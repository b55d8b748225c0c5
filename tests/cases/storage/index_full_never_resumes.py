"""Another file fills the XFS disks of the three index nodes for 6 s, under light load, up to 4
times.

Short erasure and scrub periods make the stores flush meanwhile. With `--commands` the periods are
the default ones, and an operator runs `admin scrub` and `admin reclaim` instead. Expected: each
time, uploads succeed again soon after the file is removed, and no index node exits. `--control`
leaves the disks alone. `--ext4` uses ext4.
"""

import contextlib
import itertools
import shutil
import sys
import threading
import time

from botocore.exceptions import ClientError
from disks import BUCKET, IS_CONTROL, LoopDisk, run_case
from support import MIB, Cluster, wait_until

FILE_SYSTEM = "ext4" if "--ext4" in sys.argv else "xfs"
ROUND_COUNT, FULL_SECONDS, TIMEOUT_SECONDS = 4, 6, 70
USES_COMMANDS = "--commands" in sys.argv
WAIT_MESSAGE = b"the index store waits for free disk space"


def check_behaviour(directory, stack):
    names = [f"index-{index}" for index in range(3)]
    disks = [
        stack.enter_context(
            LoopDisk(directory / f"{name}.img", directory / "cluster" / name, 8000, FILE_SYSTEM)
        )
        for name in names
    ]
    flags = ["--shards=4", "--storage-nodes=4"]
    flags += [] if USES_COMMANDS else ["--storage-args=--erasure-period 10s --scrub-period 10s"]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = cluster.create_client()
    client.create_bucket(Bucket=BUCKET)
    stop_event, success_times, numbers = threading.Event(), [], itertools.count()

    def put_objects_until_stopped():
        while not stop_event.wait(0.02):
            with contextlib.suppress(ClientError):
                client.put_object(Bucket=BUCKET, Key=f"photo/{next(numbers)}", Body=b"photo")
                success_times.append(time.monotonic())

    for _ in range(4):
        threading.Thread(target=put_objects_until_stopped, daemon=True).start()
    stack.callback(stop_event.set)

    def list_waiting_nodes():
        def count_messages(name):
            return (cluster.directory / f"{name}.log").read_bytes().count(WAIT_MESSAGE)

        counts = {name: count_messages(name) for name in names}
        time.sleep(2)
        return [name for name in names if count_messages(name) > counts[name]]

    def has_resumed():
        put_count = len(success_times)
        return (
            not list_waiting_nodes()
            and len(success_times) > put_count
            and cluster.get_status()["tolerated_index_failures"] == 1
        )

    for round_number in range(1, ROUND_COUNT + 1):
        time.sleep(3)
        for second in range(FULL_SECONDS):
            [disk.fill() for disk in disks if not IS_CONTROL]
            for command in ["scrub", "reclaim"] if USES_COMMANDS and second == 0 else []:
                arguments = ["admin", command, "--no-wait"]
                threading.Thread(target=cluster.run_command, args=arguments, daemon=True).start()
            time.sleep(1)
        [(disk.mount_point / "other-data").unlink(missing_ok=True) for disk in disks]
        try:
            wait_until(has_resumed, TIMEOUT_SECONDS)
        except TimeoutError:
            status = cluster.get_status()
            free_mib = [shutil.disk_usage(disk.mount_point).free // MIB for disk in disks]
            problems = [line for line in status["problems"] if "hangs" in line or "answer:" in line]
            return False, (
                f"round {round_number}: {TIMEOUT_SECONDS} s after the space returned, "
                f"free_mib={free_mib}, "
                f"{list_waiting_nodes()} still wait for space, the last PUT succeeded "
                f"{time.monotonic() - success_times[-1]:.0f} s ago, "
                f"health={status['health']} {problems}"
            )
    return True, f"the index resumed in all {ROUND_COUNT} rounds; put_count={len(success_times)}"


run_case(check_behaviour)
