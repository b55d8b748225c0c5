"""`undelete` must restore or report every key, and a repeated --restore-uncertain changes nothing.

With one index replica, one of two gateways has a clock that is 15 s fast. It creates each key with
"first" before the time T, and after T overwrites or deletes it. The other gateway then writes
"third", which is dated before both. `undelete --at T` runs after those dates have passed.
--control uses a correct clock.
"""

import collections
import json
import time
from pathlib import Path

from case import run_case
from recovery_cluster import put_objects, read_object, retry_request
from support import Cluster

KEYS = {kind: [f"{kind}/{index}" for index in range(5)] for kind in ("overwritten", "deleted")}
ARGUMENTS = "--index-nodes=1", "--index-replicas=1", "--gateways=2", "--storage-nodes=3"


def check_undelete(directory, is_control):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset = "+0" if is_control else "+15"
    variables = {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}
    all_keys = [key for keys in KEYS.values() for key in keys]
    with Cluster(directory / "cluster", "--shards=2", *ARGUMENTS) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        fast_gateway = cluster.list_nodes("gateway")[1]
        cluster.stop_node(fast_gateway)
        cluster.start_node(fast_gateway, variables)
        time.sleep(3)
        fast_client = cluster.create_client(1)
        put_objects(fast_client, "photos", dict.fromkeys(all_keys, b"first"))
        time.sleep(2)
        undelete_time = time.strftime("%FT%TZ", time.gmtime())
        time.sleep(1)
        put_objects(fast_client, "photos", dict.fromkeys(KEYS["overwritten"], b"second"))
        for key in KEYS["deleted"]:
            retry_request(lambda key=key: fast_client.delete_object(Bucket="photos", Key=key))
        time.sleep(1)
        put_objects(client, "photos", dict.fromkeys(all_keys, b"third"))
        time.sleep(16)

        def run_undelete(kind, *options):
            command = "admin", "undelete", f"photos/{kind}/", f"--at={undelete_time}", *options
            result = cluster.run_command(*command)
            report = json.loads(result.stdout)
            bodies = collections.Counter(read_object(client, "photos", key) for key in KEYS[kind])
            return result.returncode, report["restored_count"], report["uncertain_count"], bodies

        results, is_correct = {}, True
        for kind, keys in KEYS.items():
            runs = [run_undelete(kind), *(run_undelete(kind, "--restore-uncertain") for _ in "12")]
            is_correct &= runs[0][1] + runs[0][2] == len(keys) and runs[2][1] == 0
            results[kind] = runs
        return is_correct, f"exit code, restored_count, uncertain_count and bodies: {results}"


run_case(check_undelete)
