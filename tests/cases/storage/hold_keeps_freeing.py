"""`hold-reclamation` follows a bulk deletion, on disks of 2 MB/s with groups of 2 MiB.

Those take as long per group as 1 GiB at 1 GB/s. Expected: from 3 s after the command has returned,
nothing more is freed. `--control` sets the hold before the deletion.
"""

import contextlib
import threading
import time

from disks import BUCKET, IS_CONTROL, create_retrying_client, put_objects, run_case
from support import KIB, MIB, Cluster, wait_until

KEYS = [f"thumbnail/{index}" for index in range(6000)]


def check_behaviour(directory, stack):
    flags = [
        "--shards=4",
        "--storage-nodes=3",
        "--fault-injection",
        "--storage-args=--group-size 2MiB",
    ]
    cluster = stack.enter_context(Cluster(directory / "cluster", *flags))
    client = create_retrying_client(cluster)
    client.create_bucket(Bucket=BUCKET)
    put_objects(client, KEYS, 15 * KIB)
    time.sleep(3)
    paths = list(cluster.directory.glob("storage-*/*.group"))
    for node in cluster.list_nodes("storage"):
        result = cluster.run_command("admin", "set-disk-bandwidth", "--node", node["name"], "2MB")
        assert result.returncode == 0, result.stderr

    def sum_allocated_bytes():
        byte_count = 0
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
        return byte_count

    def hold_reclamation():
        assert cluster.run_command("admin", "hold-reclamation").returncode == 0

    def put_empty_objects():
        while not stop_event.wait(0.05):
            with contextlib.suppress(Exception):
                client.put_object(Bucket=BUCKET, Key="other", Body=b"")

    stop_event = threading.Event()
    stack.callback(stop_event.set)
    threading.Thread(target=put_empty_objects, daemon=True).start()
    initial_bytes = sum_allocated_bytes()
    if IS_CONTROL:
        hold_reclamation()
    objects = [{"Key": key} for index, key in enumerate(KEYS) if index % 5 < 3]
    for start in range(0, len(objects), 1000):
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": objects[start : start + 1000]})
    if not IS_CONTROL:
        wait_until(lambda: any(cluster.directory.glob("storage-*/*.group.tmp")))
        time.sleep(2)
        hold_reclamation()
    hold_time = time.monotonic()
    time.sleep(3)
    held_bytes = final_bytes = sum_allocated_bytes()
    last_free_seconds = 0
    while (elapsed := time.monotonic() - hold_time) < max(15, last_free_seconds + 8):
        if (byte_count := sum_allocated_bytes()) < final_bytes:
            final_bytes, last_free_seconds = byte_count, round(elapsed)
        time.sleep(0.5)
    message = (
        f"groups held {initial_bytes // MIB} MiB before the deletion, {held_bytes // MIB} "
        "MiB 3 s after "
        f"the hold, and {final_bytes // MIB} MiB at the end; last freed {last_free_seconds} "
        "s after the hold"
    )
    return final_bytes == held_bytes, message


run_case(check_behaviour)
