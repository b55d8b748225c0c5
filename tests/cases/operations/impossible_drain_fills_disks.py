"""A drain for which the other disks lack space must be refused.

Four disks of 100 MiB hold about 80 MiB each. --control fills them to about 40 MiB.
"""

import contextlib
import os
import subprocess
import time

from botocore.exceptions import ClientError

from cases import IS_CONTROL, LocalCluster, run_case


def check_drain(directory):
    with contextlib.ExitStack() as stack:
        for index in range(4):
            mount_point = directory / f"storage-{index}"
            mount_point.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", mount_point], check=True
            )
            stack.callback(subprocess.run, ["umount", mount_point])
        cluster = stack.enter_context(
            LocalCluster(
                directory,
                "--gateways=1",
                "--shards=4",
                "--storage-nodes=4",
                "--storage-args=--group-size=4MiB",
            )
        )
        client = cluster.create_client(retries={"total_max_attempts": 3})
        client.create_bucket(Bucket="photos")
        for index in range(270 if IS_CONTROL else 550):
            client.put_object(Bucket="photos", Key=str(index), Body=os.urandom(200_000))
        cluster.wait_until_healthy()
        time.sleep(6)
        exit_code = cluster.run_command("admin", "drain", "--no-wait", "storage-0").returncode
        time.sleep(25)
        try:
            client.put_object(Bucket="photos", Key="later", Body=os.urandom(200_000))
            outcome = "stored"
        except ClientError as error:
            outcome = error.response["Error"]["Code"]
        status = cluster.get_status()
        state = next(node["state"] for node in status["nodes"] if node["name"] == "storage-0")
        return (
            outcome == "stored",
            f"drain: exit code {exit_code}; storage-0 is {state}; PUT: {outcome}; "
            f"{status['health']} {status['problems'][:1]}",
        )


run_case(check_drain)
