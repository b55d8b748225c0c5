"""A spike of one access key's uploads on slow disks must not fail the uploads of a quiet key.

One key uploads photos of 200 KiB to seven disks of 3 MB/s, which store about 65 per second. Its
rate rises from 40 to 200 for 6 s. Another key sends thumbnails, which are under 2% of those bytes.
--control sends the same requests to fast disks.
"""

import collections
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from recovery_cluster import IS_CONTROL, Cluster, run_case


def start_spike(cluster):
    variables = {
        "AWS_ACCESS_KEY_ID": cluster.credential["access_key"],
        "AWS_SECRET_ACCESS_KEY": cluster.credential["secret_key"],
    }
    address = cluster.get_address("gateway-0", "s3")
    command = [cluster.binary, "bench", f"--endpoints=http://{address}", "--json"]
    command += ["--threads=1", "--connections=500", "--rate=40", "--spike-rate=200"]
    command += ["--duration-seconds=14", "--spike-seconds=6", "--warmup-seconds=0"]
    return subprocess.Popen(
        command, env=os.environ | variables, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )


def find_violation():
    storage_keys = {"disk_bandwidth": "10GB" if IS_CONTROL else "3MB", "sync_latency_ms": "2..10"}
    with (
        Cluster(storage_count=7, role_keys={"storage": storage_keys}) as cluster,
        ThreadPoolExecutor(32) as executor,
    ):
        cluster.create_cluster().create_bucket(Bucket="thumbnails")
        result = cluster.run_admin("create-key", "quiet", "--write", "thumbnails")
        client = cluster.create_client(credential=json.loads(result.stdout))

        def put_thumbnail(number):
            """Returns the reason of a refusal."""
            try:
                client.put_object(Bucket="thumbnails", Key=str(number), Body=b"x" * 10000)
            except ClientError as error:
                if error.response["Error"]["Code"] != "SlowDown":
                    raise
                return error.response["Error"]["Message"].partition(".")[0]

        process, futures = start_spike(cluster), []
        while process.poll() is None:
            futures.append(executor.submit(put_thumbnail, len(futures)))
            time.sleep(0.1)
        busy_count = json.loads(process.stdout.read())["spike"]["put"]["success_count"]
        reasons = dict(collections.Counter(filter(None, (future.result() for future in futures))))
        return bool(reasons), f"refusals of {len(futures)} quiet PUTs: {reasons}; {busy_count=}"


run_case(find_violation)
