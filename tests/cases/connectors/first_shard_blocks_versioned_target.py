"""While shard 0 has no quorum, the other shard's changes must still reach a versioned MinIO (R1).

Two of the three index nodes of shard 0 are paused. Clients then write keys of a new length to shard
1, and delete older objects there. --control leaves MinIO unversioned.
"""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from sites import BUCKET, IS_CONTROL, Minio, Site, list_keys, run_case, wait_until_caught_up


def check_progress(directory, stack):
    site = stack.enter_context(
        Site(directory / "site", 17500, "--gateways=1", "--index-nodes=6", shard_count=2)
    )
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    if not IS_CONTROL:
        minio.client.put_bucket_versioning(
            Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"}
        )
    site.create_target(minio.endpoints[0], minio.credential)
    site.start_replication()
    client = site.create_client(max_pool_connections=128)

    def change_keys(function, keys, **arguments):
        """Returns the keys whose request has succeeded."""

        def change_key(key):
            with contextlib.suppress(ClientError):
                return function(Bucket=BUCKET, Key=key, **arguments) and key

        with ThreadPoolExecutor(128) as pool:
            return set(filter(None, pool.map(change_key, keys)))

    old_keys = change_keys(client.put_object, [f"old/{x:02}" for x in range(40)], Body=b"x")
    wait_until_caught_up(site)
    voters = next(x["voters"] for x in site.get_status()["groups"] if x["name"] == "0")
    for node in site.list_nodes("index"):
        if node["name"] in voters[:2]:
            os.kill(node["pid"], signal.SIGSTOP)
            stack.callback(os.kill, node["pid"], signal.SIGCONT)
    time.sleep(2)
    new_keys = change_keys(client.put_object, [f"new/{x:04}" for x in range(800)], Body=b"x")
    deleted_keys = change_keys(client.delete_object, old_keys)
    assert len(new_keys) > 300 and deleted_keys
    for _ in range(20):
        time.sleep(1)
        keys = set(list_keys(minio.client))
        if new_keys <= keys and not deleted_keys & keys:
            break
    return new_keys <= keys and not deleted_keys & keys, (
        f"MinIO lacks {len(new_keys - keys)} of {len(new_keys)} acknowledged writes, and "
        f"{len(deleted_keys & keys)} of {len(deleted_keys)} deletions"
    )


run_case(check_progress)
