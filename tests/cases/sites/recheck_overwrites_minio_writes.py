"""Without --prune, an object that only the target has must stay.

A gateway restarts while 20 deletions are pending for MinIO. After the replication has caught up, an
application writes those keys at MinIO. --control restarts nothing.
"""

import signal
import time

from sites import BUCKET, IS_CONTROL, Minio, Proxy, Site, list_keys, run_case, wait_until_caught_up


def check_target(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500, "--gateways=1"))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    proxy = Proxy(minio.endpoints[0])
    site.create_target(proxy.url, minio.credential)
    site.start_replication()
    keys = [f"photo-{number}" for number in range(20)]
    for key in keys:
        site.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    wait_until_caught_up(site)
    proxy.on_request = lambda *_: 503
    site.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    time.sleep(1)
    for node in [] if IS_CONTROL else site.list_nodes("gateway"):
        site.stop_node(node, signal.SIGTERM)
        site.start_node(node)
    proxy.on_request = lambda *_: None
    wait_until_caught_up(site)
    assert not list_keys(minio.client)
    for key in keys:
        minio.client.put_object(Bucket=BUCKET, Key=key, Body=b"new")
    time.sleep(15)
    count = len(list_keys(minio.client))
    return count == len(
        keys
    ), f"MinIO has {count} of the {len(keys)} objects written after is_caught_up"


run_case(check_target)
