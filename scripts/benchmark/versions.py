"""Times operations on a key with many versions, and on a key of another bucket with few.

The two buckets alternate in every round. Each cell is the median in milliseconds, with boto3's own
work. The last line is the duration of `groupstore admin erase` for the key with many versions.
"""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from benchmark.systems import RunningSystem, add_setup_arguments, create_setup, start_system

KEY = "photo"
WRITER_COUNT = 32


def fill_bucket(system: RunningSystem, bucket: str, version_count: int) -> str:
    """Returns the ID of the oldest version of `KEY`, which lies between two other keys."""
    # A dependency of boto3, which the subcommands without an SDK client must not need.
    import urllib3

    client = system.create_client(signature_version="s3v4")
    client.create_bucket(Bucket=bucket)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    for key in "before", "trailing":
        client.put_object(Bucket=bucket, Key=key)
    oldest_id: str = client.put_object(Bucket=bucket, Key=KEY, Body=b"oldest")["VersionId"]
    url = client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": KEY})
    retries = urllib3.Retry(10, status_forcelist=[503], backoff_factor=0.1)
    ca_file = system.client_variables.get("SSL_CERT_FILE")
    pool = urllib3.PoolManager(maxsize=WRITER_COUNT, retries=retries, ca_certs=ca_file)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        responses = executor.map(
            lambda _: pool.request("PUT", url, body=b"x").status, range(version_count - 1)
        )
        if failures := set(responses) - {200}:
            raise RuntimeError(f"PUTs failed with the statuses {failures}")
    return oldest_id


def list_operations(client: Any, bucket: str, oldest_id: str) -> dict[str, Callable[[], object]]:
    photo = {"Bucket": bucket, "Key": KEY}
    new_ids = []
    return {
        "PUT": lambda: new_ids.append(client.put_object(**photo, Body=b"new")["VersionId"]),
        "GET": lambda: client.get_object(**photo)["Body"].read(),
        "GET oldest": lambda: client.get_object(**photo, VersionId=oldest_id)["Body"].read(),
        "ListObjectsV2": lambda: client.list_objects_v2(Bucket=bucket),
        "ListObjectVersions, 3 keys": lambda: client.list_object_versions(Bucket=bucket, MaxKeys=3),
        "DELETE latest": lambda: client.delete_object(**photo, VersionId=new_ids.pop()),
    }


def print_measurements(system: RunningSystem, version_count: int, round_count: int) -> None:
    client = system.create_client()
    operations = {
        bucket: list_operations(client, bucket, fill_bucket(system, bucket, count))
        for bucket, count in {"few": 1, "many": version_count}.items()
    }
    durations_ms = defaultdict(list)
    for _ in range(round_count):
        for bucket, bucket_operations in operations.items():
            for name, operation in bucket_operations.items():
                start = time.perf_counter()
                operation()
                durations_ms[bucket, name].append((time.perf_counter() - start) * 1000)
    print(f"| Operation | 1 version | {version_count:,} versions |\n|---|--:|--:|")
    for name in operations["few"]:
        medians = (f"{statistics.median(durations_ms[bucket, name]):.2f}" for bucket in operations)
        print(f"| {name} | {' | '.join(medians)} |")
    start = time.perf_counter()
    system.run_command("admin", "erase", f"many/{KEY}")
    print(f"erase: {time.perf_counter() - start:.1f} s")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--version-count", type=int, default=100_000)
    parser.add_argument("--round-count", type=int, default=300)
    add_setup_arguments(parser)


def run_subcommand(options: argparse.Namespace) -> None:
    with start_system(create_setup(options)) as system:
        print_measurements(system, options.version_count, options.round_count)
