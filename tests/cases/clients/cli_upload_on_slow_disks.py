"""One `aws s3 cp` of 80 MiB to an idle cluster with three slow disks must complete.

The CLI sends 10 parts at once by default. With `--control` it sends one at a time.
"""

import os
import subprocess

from sites import BUCKET, IS_CONTROL, run_case
from support import Cluster

FILE_SIZE = 80 << 20
CLUSTER_ARGUMENTS = ["--shards=4", "--gateways=1", "--storage-nodes=3", "--disk-bandwidth=10MB"]


def check_upload(directory, stack):
    cluster = stack.enter_context(Cluster(directory / "site", *CLUSTER_ARGUMENTS))
    client = cluster.create_client(retries={"total_max_attempts": 8})
    client.create_bucket(Bucket=BUCKET)
    # Creates the shard's data key, so that no part waits for it.
    client.put_object(Bucket=BUCKET, Key="video", Body=b"earlier")
    (directory / "video").write_bytes(os.urandom(FILE_SIZE))
    settings = "s3 =\n  max_concurrent_requests = 1\n" if IS_CONTROL else ""
    (directory / "config").write_text(f"[default]\nregion = us-east-1\n{settings}")
    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": cluster.access_key,
        "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
        "AWS_CONFIG_FILE": str(directory / "config"),
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    command = ["aws", "--endpoint-url", cluster.endpoints[0], "s3", "cp", "--no-progress"]
    command += [directory / "video", f"s3://{BUCKET}/video"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if "(SlowDown) when calling the UploadPart operation" in result.stderr:
        return False, f"a part was refused in every attempt: {result.stderr.strip()}"
    if result.returncode:
        raise RuntimeError(f"{result.returncode=} has another cause: {result.stderr}")
    size = client.head_object(Bucket=BUCKET, Key="video")["ContentLength"]
    if size != FILE_SIZE:
        raise RuntimeError(f"the object has {size=}, expected {FILE_SIZE=}")
    return True, f"the CLI stored {size=} bytes"


run_case(check_upload)
