"""One CopyObject must not be refused by a cluster that has no other request.

The disks have 12 MB/s each, and the object 256 MiB. boto3 makes up to 5 attempts. The control
downloads the object and uploads it again instead. DISK_MB changes the disks' speed.
"""

import os
import time

from botocore.exceptions import ClientError
from load import BLOCK, read_access_log, read_metrics, run_admin, run_case, start_cluster

DISK_MB = int(os.environ.get("DISK_MB", "12"))


def check_case(is_control):
    gateway_arguments = "--gateway-args=--memory-budget 16GiB --access-log {tmp}/access.log"
    with start_cluster("--gateways=1", "--sync-latency-ms=2..10", gateway_arguments) as cluster:
        for node in cluster.list_nodes("storage"):
            run_admin(cluster, "set-disk-bandwidth", f"{DISK_MB}MB", "--node", node["name"])
        client = cluster.create_client(retries={"total_max_attempts": 5, "mode": "standard"})
        client.put_object(Bucket="photos", Key="source", Body=bytes(BLOCK) * 256)
        time.sleep(3)
        start, outcome = time.monotonic(), "succeeded"
        try:
            if is_control:
                client.put_object(
                    Bucket="photos",
                    Key="copy",
                    Body=client.get_object(Bucket="photos", Key="source")["Body"].read(),
                )
            else:
                client.copy_object(Bucket="photos", Key="copy", CopySource="photos/source")
        except ClientError as error:
            outcome = f"failed with {error.response['Error']['Code']}"
        duration = time.monotonic() - start
        time.sleep(1.5)
        reasons = [
            line.get("refusal_reason") for line in read_access_log(cluster) if line["key"] == "copy"
        ]
        print(read_metrics(cluster.list_nodes("gateway")[0], "hedge"))
    return (
        any(reasons),
        f"the copy {outcome} after {duration:.0f} s; the refusal reasons of its attempts "
        f"were {reasons}",
    )


run_case(check_case)
