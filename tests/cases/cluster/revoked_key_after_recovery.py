"""A revocation applies within 1 s on a gateway that reaches the controller.

Trigger: the gateway is paused during `recover-quorum` and the revocation. --control resumes it
between them.
"""

import json
import signal
import sys
import time

from botocore.exceptions import ClientError
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    get_error_code,
    put_objects,
    read_object,
    retry_request,
    run_case,
)


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", {"key": b"first"})
        credential = json.loads(cluster.run_admin("create-key", "second", "--read=photos").stdout)
        revoked_client = cluster.create_client(credential=credential)
        assert read_object(revoked_client, "photos", "key") == b"first"
        time.sleep(2)
        # The surviving replica misses one command of the catalog.
        cluster.stop_nodes("index-0", signal_number=signal.SIGTERM)
        time.sleep(1)
        retry_request(lambda: client.create_bucket(Bucket="newer"))
        time.sleep(2)
        cluster.destroy_nodes("index-1", "index-2")
        cluster.spawn_nodes("index-0")
        time.sleep(4)
        if "--no-pause" not in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, "gateway-0")
        cluster.run_recovery("recover-quorum", "--ignore-archive")
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGCONT, "gateway-0")
            time.sleep(8)
        cluster.run_admin("revoke-key", credential["access_key"])
        cluster.signal_nodes(signal.SIGCONT, "gateway-0")
        time.sleep(20)
        # ListBuckets shows that the gateway reaches the recovered controller.
        bucket_names = [bucket["Name"] for bucket in retry_request(client.list_buckets)["Buckets"]]
        put_objects(client, "photos", {"key": b"after the revocation"})
        result = read_object(revoked_client, "photos", "key")
        try:
            put_objects(client, "newer", {"key": b"acknowledged"})
            put_result = "200"
        except ClientError as error:
            put_result = get_error_code(error)
        client.create_bucket(Bucket="another")
        time.sleep(2)
        return isinstance(result, bytes) or put_result == "200", (
            f"20 s after the revocation the key's GET gives {result!r}; "
            f"bucket_names={bucket_names}; a PUT to the "
            f"lost bucket gives {put_result}, and after the next CreateBucket its GET gives "
            f"{read_object(client, 'newer', 'key')!r}"
        )


run_case(find_violation)
