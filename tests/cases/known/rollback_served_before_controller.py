"""A rolled-back shard must refuse requests while the storage nodes run, in any order of the starts.

Six index nodes are reverted. Four of them start first, with a majority of some shards but not of
the controller. The storage nodes and the gateway keep running. --control starts all six together.

With --partition, the three nodes without a replica of the controller never reach it. That extends
the moment in which the gateway serves, and their shards have not yet listed their archives.
"""

import collections
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import time

from botocore.exceptions import ClientError
from known_support import count_read_results, create_bodies, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    put_objects,
    read_object,
    run_case,
)

PARTITION_GROUP_ID = 20000


def spawn_partitioned_nodes(cluster, names, unreachable_names):
    ports = ",".join(cluster.get_address(name).partition(":")[2] for name in unreachable_names)
    rules = (
        "add table inet faults\n"
        "add chain inet faults output { type filter hook output priority 0; }\n"
        f"add rule inet faults output meta skgid {PARTITION_GROUP_ID} "
        f"tcp dport {{ {ports} }} drop\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    group_id = os.getgid()
    os.setgid(PARTITION_GROUP_ID)
    cluster.spawn_nodes(*names)
    os.setgid(group_id)


def find_violation():
    with Cluster(index_count=6, shard_count=24) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", create_bodies("earlier", 20))
        time.sleep(3)
        controller_names = cluster.list_voters()[0]
        late_names = [] if IS_CONTROL else sorted(controller_names)[:2]
        cluster.signal_nodes(signal.SIGSTOP, *cluster.index_names)
        time.sleep(0.2)
        for name in cluster.index_names:
            path = cluster.directory / name
            subprocess.run(["cp", "-a", path, f"{path}.copy"], check=True)
        cluster.signal_nodes(signal.SIGCONT, *cluster.index_names)
        bodies = create_bodies("later", 32)
        put_objects(client, "photos", bodies)
        time.sleep(4)

        cluster.destroy_nodes(*cluster.index_names)
        for name in cluster.index_names:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        early_names = set(cluster.index_names) - set(late_names)
        if "--partition" in sys.argv:
            spawn_partitioned_nodes(cluster, early_names - controller_names, controller_names)
            early_names &= controller_names
        cluster.spawn_nodes(*sorted(early_names))
        time.sleep(10)
        answers, keys = collections.Counter(), list(bodies)
        cluster.spawn_nodes(*late_names)
        deadline = time.monotonic() + 8

        def send_requests(key):
            for number in itertools.count():
                if time.monotonic() > deadline:
                    return
                if int(key.partition("-")[2]) % 2:
                    answer = read_object(client, "photos", key, 0)
                    answers[answer if isinstance(answer, str) else "body"] += 1
                    continue
                with contextlib.suppress(ClientError):
                    client.put_object(Bucket="photos", Key=f"{key}-{number}", Body=b"new")
                    bodies[f"{key}-{number}"] = b"new"

        map_concurrently(send_requests, keys, 32)
        # A restore may lose the last second of the shards that were not rolled back.
        time.sleep(3)
        cluster.restore_index()
        results = count_read_results(client, bodies)
        has_violation = "NoSuchKey" in answers or results != {"correct": len(bodies)}
        return has_violation, f"after the revert: {dict(answers)}; after a restore: {results}"


run_case(find_violation)
