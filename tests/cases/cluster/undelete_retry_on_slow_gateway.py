"""A finished undelete is resent with its `Idempotency-Key` to a gateway whose clock is one minute
slow. It must get its original outcome.

--control uses a correct clock.
"""

import json
import signal
import time
from pathlib import Path

from case import run_case
from support import Cluster, Target


def check_retry(directory, is_control):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset = "+0" if is_control else "-60"
    variables = {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=2") as cluster:
        gateway = cluster.list_nodes("gateway")[1]
        cluster.stop_node(gateway)
        cluster.start_node(gateway, variables)
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        client.put_object(Bucket="photos", Key="a/1", Body=b"photo")
        time.sleep(3)
        body = json.dumps({"prefix": "a/", "at": time.strftime("%FT%TZ", time.gmtime())}).encode()
        time.sleep(1)
        client.delete_object(Bucket="photos", Key="a/1")
        statuses = [
            Target([endpoint], cluster.access_key, cluster.secret_key).send_request(
                "POST", "/photos?undelete=", body, {"Idempotency-Key": "ticket"}
            )[0]
            for endpoint in cluster.endpoints
        ]
        cluster.stop_node(gateway, signal.SIGTERM)
        return statuses == [200, 200], f"the request and its retry get statuses={statuses}"


run_case(check_retry)
