"""Concurrent PutBucketPolicy requests of 16 KiB go to a gateway with 16 threads and 128 MiB.

Expected: the gateway stays within its budget. The control has plain prefixes of the same length.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case import run_case
from support import Cluster

BUDGET_MIB = 128
REQUEST_COUNT = 32


def check_memory(directory, is_control):
    excluded = [f"{chr(0x410 + index)}z" for index in range(380)]
    statement = {
        "Effect": "Deny",
        "Principal": "*",
        "Action": "s3:ListBucket",
        "Resource": "arn:aws:s3:::photos",
        "Condition": {
            "StringLike": {"s3:prefix": ["ab*" if is_control else "?*y"] * 2200},
            "StringNotLike": {"s3:prefix": excluded},
        },
    }
    document = {"Version": "2012-10-17", "Statement": [statement]}
    policy = json.dumps(document, ensure_ascii=False, separators=",:").encode()
    arguments = "--gateways=1", "--storage-nodes=3", "--shards=2"
    options = f"--gateway-args=--memory-budget={BUDGET_MIB}MiB --threads=16"
    with Cluster(directory / "cluster", *arguments, options) as cluster:
        cluster.create_client(retries={"total_max_attempts": 8}).create_bucket(Bucket="photos")
        (gateway,) = cluster.list_nodes("gateway")

        def put_policy(_):
            return cluster.send_request("PUT", "/photos?policy", policy)[0]

        with ThreadPoolExecutor(REQUEST_COUNT) as pool:
            statuses = set(pool.map(put_policy, range(4 * REQUEST_COUNT)))
        status = Path(f"/proc/{gateway['pid']}/status").read_text()
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
        return peak_mib <= BUDGET_MIB, f"{statuses=}, {peak_mib=} with a budget of {BUDGET_MIB}"


run_case(check_memory)
