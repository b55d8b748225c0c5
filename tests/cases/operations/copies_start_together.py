"""A stopped cluster and a copy of its directory start at the same moment, on different ports.

Each that becomes ready gets its own PUTs. Started alone afterward, each must hold all that it has
acknowledged. --control starts the copy alone, after the original has stopped.
"""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError
from case import run_case
from support import Cluster

ROUND_COUNT = 4


def write_objects(cluster):
    """Returns the acknowledged keys."""
    keys = []
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(cluster)
        except (FileNotFoundError, TimeoutError):
            cluster.__exit__()
            return keys
        client, deadline = cluster.create_client(), time.monotonic() + 6
        while time.monotonic() < deadline:
            key = f"{cluster.directory.name}/{time.monotonic()}"
            with contextlib.suppress(BotoCoreError, ClientError):
                client.put_object(Bucket="photos", Key=key, Body=b"photo")
                keys.append(key)
            time.sleep(0.05)
    return keys


def count_missing_keys(cluster, keys):
    if not keys:
        return 0
    cluster.manifest_file.unlink()
    with Cluster(cluster.directory, base_port=cluster.base_port) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        listed = client.list_objects_v2(Bucket="photos").get("Contents", [])
        return len(set(keys) - {item["Key"] for item in listed})


def check_behaviour(directory, is_control):
    with Cluster(directory / "base", "--shards=4", "--storage-nodes=3") as cluster:
        cluster.create_client().create_bucket(Bucket="photos")
    results = []
    for number in range(ROUND_COUNT):
        paths = [directory / f"{name}-{number}" for name in ("original", "copy")]
        for path in paths:
            shutil.copytree(directory / "base", path)
            (path / "cluster.json").unlink(missing_ok=True)
        clusters = [Cluster(paths[0]), Cluster(paths[1], base_port=17800)]
        with ThreadPoolExecutor(1 if is_control else 2) as pool:
            keys = list(pool.map(write_objects, clusters))
        missing_counts = list(map(count_missing_keys, clusters, keys))
        results.append((list(map(len, keys)), missing_counts))
    assert any(any(key_counts) for key_counts, _ in results), results
    is_correct = not any(any(missing_counts) for _, missing_counts in results)
    return is_correct, f"(acknowledged, missing) by round: {results}"


run_case(check_behaviour)
