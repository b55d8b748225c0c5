"""Two index nodes of three restart, one with a clock that is 1 h fast, while the third is down.
Objects are overwritten then. Once all clocks are correct, a third of the keys are deleted, a third
are overwritten, and a third are left alone. `undelete --at` with a time before that must not make
the oldest version of any key current.

With --one-node the fast node is the only one. --control uses a correct clock.
"""

import collections
import signal
import sys
import time
from pathlib import Path

from case import run_case
from recovery_cluster import put_objects, read_object, retry_request
from support import Cluster

KINDS = "deleted", "overwritten", "untouched"
KEYS = [f"a/{kind}/{index}" for kind in KINDS for index in range(20)]
NODE_OPTIONS = ["--index-nodes=1", "--index-replicas=1"] if "--one-node" in sys.argv else []


def check_undelete(directory, is_control):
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
        for node in [*reversed(other_nodes), fast_node]:
            cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(fast_node, variables)
        for node in other_nodes[:1]:
            cluster.start_node(node)
        time.sleep(8)
        put_objects(client, "photos", dict.fromkeys(KEYS, b"new"))
        for node in other_nodes[1:]:
            cluster.start_node(node)
        time.sleep(3)
        cluster.stop_node(fast_node, signal.SIGTERM)
        cluster.start_node(fast_node)
        time.sleep(8)
        undelete_time = time.strftime("%FT%TZ", time.gmtime())
        time.sleep(2)
        for key in KEYS[:20]:
            retry_request(lambda key=key: client.delete_object(Bucket="photos", Key=key))
        put_objects(client, "photos", dict.fromkeys(KEYS[20:40], b"mistake"))
        results = {}
        for kind in KINDS:
            prefix = f"a/{kind}/"
            command = "admin", "undelete", f"photos/{prefix}", f"--at={undelete_time}"
            exit_code = cluster.run_command(*command).returncode
            keys = [key for key in KEYS if key.startswith(prefix)]
            bodies = collections.Counter(read_object(client, "photos", key) for key in keys)
            results[kind] = exit_code, dict(bodies)
        is_correct = all(b"old" not in bodies for _, bodies in results.values())
        return is_correct, f"exit codes of undelete, and bodies: {results}"


run_case(check_undelete)
