"""`cluster up --base-port OTHER` on a copy of a cluster's directory must not harm the running
original.

The copy is taken while the cluster is stopped. Only the original gets requests. --control does not
start the copy.
"""

import collections
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, read_object, run_case

BODY = b"photo" * 200


def write_objects(client, prefix, duration_seconds):
    """Returns the acknowledged keys, and the number of failed PUTs."""
    keys, failure_count, deadline = [], 0, time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        key = f"{prefix}/{len(keys) + failure_count}"
        try:
            client.put_object(Bucket="photos", Key=key, Body=BODY)
            keys.append(key)
        except (BotoCoreError, ClientError):
            failure_count += 1
        time.sleep(0.1)
    return keys, failure_count


def count_results(client, keys):
    def read_key(key):
        try:
            body = read_object(client, "photos", key)
        except BotoCoreError as error:
            body = type(error).__name__
        return f"{key.split('/')[0]}: {'ok' if body == BODY else body}"

    with ThreadPoolExecutor(32) as pool:
        return dict(collections.Counter(pool.map(read_key, keys)))


def check_original(directory):
    with LocalCluster(directory / "original", *SMALL_CLUSTER) as cluster:
        cluster.create_client().create_bucket(Bucket="photos")
    shutil.copytree(directory / "original", directory / "copy")
    with LocalCluster(directory / "original") as cluster:
        client = cluster.create_client()
        keys, _ = write_objects(client, "before", 1)
        command = [
            cluster.binary,
            "cluster",
            "up",
            f"--data-dir={directory}/copy",
            "--base-port=17700",
        ]
        launcher = subprocess.Popen(
            ["sleep", "60"] if IS_CONTROL else command, stdout=subprocess.DEVNULL
        )
        try:
            later_keys, failure_count = write_objects(client, "during", 25)
        finally:
            launcher.terminate()
            launcher.wait()
    with LocalCluster(directory / "original") as cluster:
        time.sleep(15)
        results = count_results(cluster.create_client(max_pool_connections=32), keys + later_keys)
        status = cluster.get_status()
        is_correct = all(result.endswith(": ok") for result in results)
        return (
            is_correct,
            f"{failure_count} PUTs failed; acknowledged PUTs, after a restart without the "
            f"copy: {results}; {status['health']} {status['problems'][:2]}",
        )


run_case(check_original)
