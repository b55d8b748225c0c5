"""The retry of an SSE-C key rotation must not get 400 if the rotation is applied.

By default, a client sends a rotation again with the same Idempotency-Key while the first attempt
runs. With --sdk, only boto3's own retries resend it: 96 clients rotate keys while index syncs are
slow at times.
"""

import os
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from api_support import BUCKET, create_cluster, create_forwarded_client, get_error_code, run_admin
from botocore.exceptions import ClientError
from case import run_case

CLIENT_COUNT, FAULT_COUNT = 96, 18


def describe_key(key, prefix=""):
    return {f"{prefix}SSECustomerAlgorithm": "AES256", f"{prefix}SSECustomerKey": key}


def describe_rotation(location, old_key, new_key):
    return (
        location
        | {"CopySource": location}
        | describe_key(new_key)
        | describe_key(old_key, "CopySource")
    )


def read_with_keys(client, location, *keys):
    return tuple(
        get_error_code(client.get_object, **location, **describe_key(key)) or 200 for key in keys
    )


def check_duplicates(cluster, is_control):
    def add_request_id(request, **_):
        request.headers["Idempotency-Key"] = "rotation-1"

    client, results = create_forwarded_client(cluster), Counter()
    client.meta.events.register("before-sign.s3.CopyObject", add_request_id)
    for index in range(400):
        location, old_key, new_key = {"Bucket": BUCKET, "Key": f"photo-{index}"}, "o" * 32, "n" * 32
        start = time.monotonic()
        client.put_object(**location, Body=b"photo", **describe_key(old_key))
        put_seconds = time.monotonic() - start
        with ThreadPoolExecutor(1 if is_control else 2) as pool:
            attempts = []
            for delay_seconds in (0, random.uniform(0.6, 1.3) * put_seconds):
                time.sleep(delay_seconds)
                attempts.append(
                    pool.submit(
                        get_error_code,
                        client.copy_object,
                        **describe_rotation(location, old_key, new_key),
                    )
                )
        results[
            tuple(attempt.result() or 200 for attempt in attempts)
            + read_with_keys(client, location, old_key, new_key)
        ] += 1
    is_correct = not any("InvalidRequest" in result[:2] for result in results)
    return (
        is_correct,
        "rotations by (attempt 1, attempt 2, GET with the old key, GET with the new key): "
        f"{dict(results)}",
    )


def check_sdk_retries(cluster, is_control):
    client = create_forwarded_client(
        cluster,
        max_pool_connections=CLIENT_COUNT,
        retries={"mode": "legacy", "total_max_attempts": 10},
    )
    is_finished, counts, failures = threading.Event(), Counter(), []

    def rotate_keys(client_index):
        location, old_key = {"Bucket": BUCKET, "Key": f"photo-{client_index}"}, os.urandom(16).hex()
        client.put_object(**location, Body=b"photo", **describe_key(old_key))
        while not is_finished.wait(0.3):
            new_key = os.urandom(16).hex()
            try:
                response = client.copy_object(**describe_rotation(location, old_key, new_key))
            except ClientError as error:
                failures.append((error.response["Error"]["Code"], location, old_key, new_key))
                return
            counts[
                "retried" if response["ResponseMetadata"]["RetryAttempts"] else "not retried"
            ] += 1
            old_key = new_key

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        futures = [pool.submit(rotate_keys, index) for index in range(CLIENT_COUNT)]
        try:
            for _ in range(FAULT_COUNT):
                for latency_ms, seconds in (("5" if is_control else "800..1300", 4), ("5", 2)):
                    for node in cluster.list_nodes("index"):
                        run_admin(cluster, "set-sync-latency", latency_ms, "--node", node["name"])
                    time.sleep(seconds)
                if failures:
                    break
        finally:
            is_finished.set()
    for future in futures:
        future.result()
    results = Counter((code, *read_with_keys(client, *rotation)) for code, *rotation in failures)
    is_correct = results[("InvalidRequest", "InvalidRequest", 200)] == 0
    return (
        is_correct,
        f"successful rotations: {dict(counts)}; failed ones by (error, GET with the old key, "
        f"GET with the new key): {dict(results)}",
    )


def check_behaviour(directory, is_control):
    with create_cluster(directory, "--sync-latency-ms=5") as cluster:
        cluster.create_client().create_bucket(Bucket=BUCKET)
        return (check_sdk_retries if "--sdk" in sys.argv else check_duplicates)(cluster, is_control)


run_case(check_behaviour)
