"""A copy that makes progress must keep its client waiting, as it did on 0.4.0.

The bucket is versioned, the copy takes about 20 s, and boto3 has a read timeout of 15 s.
--control leaves the bucket unversioned.
"""

import json
import random
import time

from case import run_case
from support import MIB, Cluster


def check_behaviour(directory, is_control):
    access_log = directory / "access.log"
    arguments = ["--storage-nodes=6", "--gateways=1", "--shards=4", "--fault-injection"]
    arguments.append(f"--gateway-args=--access-log {access_log} --memory-budget 2GiB")
    with Cluster(directory / "cluster", *arguments) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 10})
        client.create_bucket(Bucket="photos")
        if not is_control:
            versioning = {"Status": "Enabled"}
            client.put_bucket_versioning(Bucket="photos", VersioningConfiguration=versioning)
        client.put_object(Bucket="photos", Key="old.mp4", Body=random.randbytes(MIB) * 600)
        cluster.run_command("admin", "set-disk-bandwidth", "20MB").check_returncode()
        result = "copied"
        try:
            client = cluster.create_client(read_timeout=15, retries={"total_max_attempts": 3})
            client.copy_object(Bucket="photos", Key="new.mp4", CopySource="photos/old.mp4")
        except Exception as error:
            result = repr(error)
        time.sleep(1)
        attempts = [
            (record["status"], record["duration_us"] // 1_000_000)
            for record in map(json.loads, access_log.read_text().splitlines())
            if record["operation"] == "CopyObject"
        ]
        return result == "copied", f"{result}; attempts by (status, seconds): {attempts}"


run_case(check_behaviour)
