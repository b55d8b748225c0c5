"""One index node of three restarts with a clock that is one hour fast, while another is down.
Objects are overwritten then, and deleted once all nodes are up with correct clocks. `undelete --at`
with a time between the two must restore the overwrites.

With --one-node that node is the only one, so nothing corrects its time, and the command must fail.
--control uses a correct clock.
"""

import collections
import signal
import sys
import time
from pathlib import Path

from case import run_case
from recovery_cluster import put_objects, read_object, retry_request
from support import Cluster

KEYS = [f"a/{index}" for index in range(20)]
NODE_OPTIONS = ["--index-nodes=1", "--index-replicas=1"] if "--one-node" in sys.argv else []


def check_undelete(directory, is_control):
    def restart_node(node, variables=None):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node, variables)
        time.sleep(8)

    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset = "+0" if is_control else "+1h"
    variables = {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}
    with Cluster(
        directory / "cluster", "--storage-nodes=3", "--shards=8", *NODE_OPTIONS
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        put_objects(client, "photos", dict.fromkeys(KEYS, b"old"))
        fast_node, *other_nodes = cluster.list_nodes("index")
        for absent_node in other_nodes[:1]:
            cluster.stop_node(absent_node, signal.SIGTERM)
        restart_node(fast_node, variables)
        put_objects(client, "photos", dict.fromkeys(KEYS, b"new"))
        for absent_node in other_nodes[:1]:
            cluster.start_node(absent_node)
        time.sleep(3)
        restart_node(fast_node)
        undelete_time = time.strftime("%FT%TZ", time.gmtime())
        time.sleep(2)
        for key in KEYS:
            retry_request(lambda key=key: client.delete_object(Bucket="photos", Key=key))
        result = cluster.run_command("admin", "undelete", "photos/a/", f"--at={undelete_time}")
        bodies = collections.Counter(read_object(client, "photos", key) for key in KEYS)
        is_refused = result.returncode == 1 and b"old" not in bodies
        is_restored = result.returncode == 0 and set(bodies) == {b"new"}
        return is_refused if NODE_OPTIONS else is_restored, (
            f"undelete has exit_code={result.returncode}, and the keys read {dict(bodies)}"
        )


run_case(check_undelete)
