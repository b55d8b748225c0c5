"""`reclaim` must finish within 40 s on small, full disks while clients upload and delete.

With --control the clients stop before the command, which then takes about 10 s.
"""

import contextlib
import os
import random
import subprocess
import threading
import time

from botocore.exceptions import BotoCoreError, ClientError
from known_support import create_bucket, mount_small_disks
from recovery_cluster import IS_CONTROL, Cluster, map_concurrently, run_case

RECLAIM_TIMEOUT_SECONDS = 40
ROLE_KEYS = {"storage": {"group_size": "2MiB", "threads": 1}, "index": {"threads": 1}}


def change_objects(client, prefix, is_stopped):
    while not is_stopped.wait(0.03):
        key = f"{prefix}-{random.randrange(25)}"
        with contextlib.suppress(BotoCoreError, ClientError):
            if random.random() < 0.2:
                client.delete_object(Bucket="photos", Key=key)
            else:
                size = random.choice([100, 5_000, 40_000, 300_000, 300_000])
                client.put_object(Bucket="photos", Key=key, Body=os.urandom(size))


def fill_disks(client, size):
    failure_count = 0
    while failure_count < 4:
        try:
            client.put_object(Bucket="photos", Key=os.urandom(200).hex(), Body=os.urandom(size))
            failure_count = 0
        except (BotoCoreError, ClientError):
            failure_count += 1
            time.sleep(0.3)


def find_violation():
    with (
        Cluster(index_count=3, storage_count=4, role_keys=ROLE_KEYS) as cluster,
        mount_small_disks(cluster, "64m"),
    ):
        client = cluster.create_cluster()
        create_bucket(client)
        is_stopped = threading.Event()
        for prefix in "abc":
            arguments = client, prefix, is_stopped
            threading.Thread(target=change_objects, args=arguments, daemon=True).start()
        time.sleep(3)
        map_concurrently(lambda size: fill_disks(client, size), [400_000, 400_000, 100_000, 12_000])
        if IS_CONTROL:
            is_stopped.set()
        command, start = [cluster.binary, "admin", "reclaim"], time.monotonic()
        try:
            subprocess.run(
                command, env=cluster.get_environment(), timeout=RECLAIM_TIMEOUT_SECONDS, check=True
            )
        except subprocess.TimeoutExpired:
            return True, f"reclaim has not finished after {RECLAIM_TIMEOUT_SECONDS=}"
        finally:
            is_stopped.set()
        return False, f"reclaim took {time.monotonic() - start:.0f} s"


run_case(find_violation)
