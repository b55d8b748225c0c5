"""`mc ls --versions` must list each common prefix once.

minio-go keeps the previous version-id-marker when a page ends with a common prefix. Here the first
page ends with a version and the second with the common prefix m/. --control has one object fewer,
so that the second page ends with a version.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from case import run_case


def check_behaviour(cluster, is_control):
    client = cluster.create_client(retries={"total_max_attempts": 5})
    client.create_bucket(Bucket="photos")
    client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    keys = [f"a{index:04}" for index in range(1999 - is_control)] + ["m/photo", "y", "z"]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: client.put_object(Bucket="photos", Key=key, Body=b""), keys))
    alias = cluster.endpoints[0].replace("//", f"//{cluster.access_key}:{cluster.secret_key}@")
    environment = os.environ | {"MC_HOST_store": alias, "MINIO_UPDATE": "off"}
    command = ["mc", f"--config-dir={cluster.directory}/mc", "ls", "--versions", "store/photos/"]
    lines = subprocess.run(
        command, env=environment, capture_output=True, text=True, check=True, timeout=60
    ).stdout.splitlines()
    prefix_count = sum(line.endswith(" m/") for line in lines)
    return (
        prefix_count == 1,
        f"mc printed {len(lines)} lines for {len(keys)} entries, and m/ {prefix_count} times",
    )


run_case(check_behaviour)
