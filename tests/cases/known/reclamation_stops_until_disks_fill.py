"""Overwrites of 10 MiB of live objects must not fill 4 disks of 64 MiB.

One of 8 shards loses its majority, and the client uses only keys of the other shards.
--mirror has no index fault, but an unmounted archive mirror, which "blocks no request".
--control stops one index node only.
"""

import contextlib
import itertools
import os
import shutil
import sys
import time

from botocore.exceptions import BotoCoreError, ClientError
from known_support import create_bucket, create_mirror, mount_small_disks
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    map_concurrently,
    print_progress,
    put_objects,
    run_case,
)

HAS_MIRROR = "--mirror" in sys.argv
BODY = os.urandom(256 << 10)


def find_violation():
    role_keys = {"storage": {"group_size": "1MiB"}}
    cluster = Cluster(index_count=3 if HAS_MIRROR else 7, shard_count=8, role_keys=role_keys)
    with cluster, mount_small_disks(cluster, "64m") as disks:

        def try_put(key):
            with contextlib.suppress(BotoCoreError, ClientError):
                return client.put_object(Bucket="photos", Key=key, Body=BODY)

        if HAS_MIRROR:
            cluster.role_keys["index"] = {"archive_mirror": str(mirror := create_mirror(cluster))}
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", {f"photo-{number}": b"first" for number in range(60)})
        time.sleep(3)
        if IS_CONTROL:
            cluster.stop_nodes("index-0")
        elif HAS_MIRROR:
            mirror.rename(f"{mirror}.unmounted")
        else:
            controller_voters, *shard_voters = cluster.list_voters()
            pairs = [
                set(pair)
                for pair in itertools.combinations(cluster.index_names, 2)
                if not set(pair) < controller_voters
            ]
            pair = min(
                pairs,
                key=lambda pair: sum(pair < voters for voters in shard_voters) or len(shard_voters),
            )
            print_progress(
                sum(pair < voters for voters in shard_voters),
                "shards lose their majority with",
                pair,
            )
            cluster.stop_nodes(*pair)
        time.sleep(7)
        keys = [f"photo-{number}" for number in range(60)]
        keys = list(itertools.compress(keys, map_concurrently(try_put, keys, 4)))[:40]
        assert len(keys) >= 20, keys
        success_count = failure_count = 0
        for key in itertools.cycle(keys):
            if success_count == 1000 or failure_count == 80:
                break
            success_count, failure_count = (
                (success_count + 1, 0) if try_put(key) else (success_count, failure_count + 1)
            )
            time.sleep(0.25 if failure_count else 0.03)
        print_progress(cluster.get_status()["problems"])
        free_mib = sum(shutil.disk_usage(disk).free for disk in disks) >> 20
        return (
            failure_count == 80,
            f"after {success_count} overwrites of {len(keys)} keys, {failure_count} PUTs in "
            f"a row failed; {free_mib} of 256 MiB are free",
        )


run_case(find_violation)
