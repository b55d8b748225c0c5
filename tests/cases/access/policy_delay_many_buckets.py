"""A new Deny takes effect on every gateway within 1 s, with any number of buckets up to the limit.

Creates 2,500 buckets with 1,000 lifecycle rules each, and reads once from each through the second
gateway. Then sets a Deny on another bucket through the first gateway five times, and measures for
how long the second still serves the object. With --control, the second gateway has not used the
2,500 buckets.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import IS_CONTROL, read_memory_mib, run_case, start_cluster
from support import Target, wait_until

BUCKET_COUNT, RULE_COUNT = 2500, 1000


def check_delay():
    with start_cluster() as cluster:
        second = Target(cluster.endpoints[1:], cluster.access_key, cluster.secret_key)
        rules = "".join(
            f"<Rule><ID>expire-album-{index}</ID><Status>Disabled</Status><Filter>"
            f"<Prefix>albums/{index}/thumbnails/</Prefix>"
            "</Filter><Expiration><Days>30</Days></Expiration></Rule>"
            for index in range(RULE_COUNT)
        )

        def create_bucket(index):
            wait_until(lambda: cluster.send_request("PUT", f"/user-{index}", b"")[0] == 200)
            document = f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>"
            wait_until(
                lambda: cluster.send_request("PUT", f"/user-{index}?lifecycle", document)[0] == 200
            )

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(create_bucket, range(BUCKET_COUNT)))
            list(
                pool.map(
                    lambda index: second.send_request("GET", f"/user-{index}/a"),
                    range(0 if IS_CONTROL else BUCKET_COUNT),
                )
            )
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="videos")
        client.put_object(Bucket="videos", Key="a", Body=b"x")
        statement = {
            "Effect": "Deny",
            "Principal": "*",
            "Action": "s3:GetObject",
            "Resource": "arn:aws:s3:::videos/*",
        }
        delays = []
        for iteration in range(5):
            wait_until(lambda: second.send_request("GET", "/videos/a")[0] == 200)
            time.sleep(3 + iteration / 10)
            client.put_bucket_policy(Bucket="videos", Policy=json.dumps({"Statement": [statement]}))
            acknowledged_time = last_success_time = start_time = time.monotonic()
            while (status := second.send_request("GET", "/videos/a")[0]) != 403:
                last_success_time = start_time if status == 200 else last_success_time
                time.sleep(0.02)
                start_time = time.monotonic()
            delays.append(round(last_success_time - acknowledged_time, 2))
            client.delete_bucket_policy(Bucket="videos")
        memory_mib = read_memory_mib(cluster.list_nodes("gateway")[1])
        return (
            max(delays) <= 1,
            f"GETs succeeded that started {delays} s after the Deny; the gateway has "
            f"{memory_mib} MiB",
        )


run_case(check_delay)
