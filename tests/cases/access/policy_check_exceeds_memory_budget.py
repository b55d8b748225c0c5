"""One PutBucketPolicy of 19 KiB, whose pattern has a run of `*`, goes to a gateway with a budget of
128 MiB.

Expected: the gateway stays within its budget. The control has one `*` instead of the run, which
selects the same prefixes. CHARACTER_COUNT scales the memory quadratically, up to about 100.
"""

import json
import os
import re
import time
from pathlib import Path

from case import run_case
from support import Cluster

BUDGET_MIB = 128
CHARACTER_COUNT = int(os.environ.get("CHARACTER_COUNT", 45))


def read_peak_mib(node):
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def read_cpu_seconds(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_memory(directory, is_control):
    characters = [chr(0x410 + index) for index in range(CHARACTER_COUNT)]
    excluded = [f"{start}{character}*z" for start in ("", "?") for character in characters]
    statement = {
        "Effect": "Deny",
        "Principal": "*",
        "Action": "s3:ListBucket",
        "Resource": "arn:aws:s3:::photos",
        "Condition": {
            "StringLike": {"s3:prefix": "??" + "*" * (1 if is_control else 18000)},
            "StringNotLike": {"s3:prefix": excluded},
        },
    }
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]}, ensure_ascii=False)
    arguments = "--gateways=1", "--storage-nodes=3", "--shards=2"
    with Cluster(
        directory / "cluster", *arguments, f"--gateway-args=--memory-budget={BUDGET_MIB}MiB"
    ) as cluster:
        cluster.create_client(retries={"total_max_attempts": 8}).create_bucket(Bucket="photos")
        (gateway,) = cluster.list_nodes("gateway")
        idle_mib, cpu_seconds = read_peak_mib(gateway), read_cpu_seconds(gateway)
        start = time.monotonic()
        status = cluster.send_request("PUT", "/photos?policy", policy.encode())[0]
        seconds, peak_mib = time.monotonic() - start, read_peak_mib(gateway)
        return peak_mib <= BUDGET_MIB, (
            f"a policy of {len(policy.encode())} bytes got {status} after {seconds:.2f} s "
            f"(CPU {read_cpu_seconds(gateway) - cpu_seconds:.2f} s); "
            f"the peak rose from {idle_mib} to {peak_mib} MiB with a budget of {BUDGET_MIB}"
        )


run_case(check_memory)
