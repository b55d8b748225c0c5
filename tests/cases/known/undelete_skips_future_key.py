"""With one index replica, one of two gateways has a clock that is 10 min fast. Keys are written
through it, and after the time T deleted through the other. All index nodes' clocks are correct.

Expected: `undelete --at T` restores them, or counts them as uncertain and exits with 1. The keys of
`overwritten` had an older version, those of `recreated` a delete marker, and those of `created`
nothing. The control uses a correct clock.
"""

import collections
import json
import signal
import time
from pathlib import Path

from case import run_case
from recovery_cluster import put_objects, read_object, retry_request
from support import Cluster

KINDS = "overwritten", "recreated", "created"
KEYS = {kind: [f"{kind}/{index}" for index in range(10)] for kind in KINDS}
ARGUMENTS = "--index-nodes=1", "--index-replicas=1", "--gateways=2", "--storage-nodes=3"


def check_undelete(directory, is_control):
    def delete_objects(keys):
        for key in keys:
            retry_request(lambda key=key: client.delete_object(Bucket="photos", Key=key))

    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset = "+0" if is_control else "+10m"
    variables = {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}
    all_keys = [key for keys in KEYS.values() for key in keys]
    with Cluster(directory / "cluster", "--shards=2", *ARGUMENTS) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        put_objects(
            client, "photos", dict.fromkeys(KEYS["overwritten"] + KEYS["recreated"], b"old")
        )
        delete_objects(KEYS["recreated"])
        fast_gateway = cluster.list_nodes("gateway")[1]
        cluster.stop_node(fast_gateway, signal.SIGKILL)
        cluster.start_node(fast_gateway, variables)
        time.sleep(3)
        put_objects(cluster.create_client(1), "photos", dict.fromkeys(all_keys, b"new"))
        time.sleep(2)
        undelete_time = time.strftime("%FT%TZ", time.gmtime())
        time.sleep(1)
        delete_objects(all_keys)
        results, is_correct = {}, True
        for kind, keys in KEYS.items():
            command = "admin", "undelete", f"photos/{kind}/", f"--at={undelete_time}"
            result = cluster.run_command(*command)
            report = json.loads(result.stdout)
            bodies = collections.Counter(read_object(client, "photos", key) for key in keys)
            counts = {name: report[name] for name in ("restored_count", "uncertain_count")}
            results[kind] = result.returncode, counts, dict(bodies)
            is_correct &= bodies[b"new"] + report["uncertain_count"] == len(keys)
        return is_correct, f"exit codes, counts and bodies: {results}"


run_case(check_undelete)
