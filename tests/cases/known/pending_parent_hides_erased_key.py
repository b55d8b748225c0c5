"""An erasure during an outage must reach a key whose parent's deletion is still pending at MinIO.

During an outage with steady uploads, `photo/N/` is erased, which has `photo/N/thumbnail`. The
erasure waits for MinIO. A client then deletes `photo/N`, which ends that wait.
--control keeps `photo/N`.
"""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

from sites import BUCKET, IS_CONTROL, Minio, Proxy, Site, read_body, run_case, wait_until_caught_up
from support import wait_until

PARENT_KEYS = [f"photo/{number}" for number in range(10)]
HIDDEN_KEYS = [f"{key}/thumbnail" for key in PARENT_KEYS]


def check_erasure(directory, stack):
    site = stack.enter_context(Site(directory / "site", 17500, "--gateways=1", shard_count=1))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    proxy = Proxy(minio.endpoints[0])
    site.create_target(proxy.url, minio.credential)
    site.start_replication()

    def change_keys(function, keys, **arguments):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda key: function(Bucket=BUCKET, Key=key, **arguments), keys))

    for keys in PARENT_KEYS, HIDDEN_KEYS:
        change_keys(site.client.put_object, keys, Body=b"erased")
        wait_until_caught_up(site)
    proxy.on_request = lambda method, path: 503
    # They fill the window of tasks, so the erasure's deletions stay in the feed.
    change_keys(site.client.put_object, [f"before/{number}" for number in range(280)], Body=b"x")
    options = "--delivery-timeout=1s", "--deadline=0s", "--no-wait"
    prefixes = [f"{BUCKET}/{key}/" for key in PARENT_KEYS]
    erasure_id = json.loads(site.run_admin("erase", *prefixes, *options))["id"]

    def get_state():
        return json.loads(site.run_admin("get-erasure", erasure_id))["state"]

    wait_until(
        lambda: (
            get_state() != "removing" or "lacks the deletion" in site.run_command("status").stdout
        )
    )
    change_keys(site.client.put_object, [f"after/{number}" for number in range(800)], Body=b"x")
    if not IS_CONTROL:
        change_keys(site.client.delete_object, PARENT_KEYS)
        # With a fix, the erasure stays in that state until MinIO returns.
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: get_state() != "removing")
    proxy.on_request = lambda method, path: None
    wait_until(lambda: get_state() == "erased")
    wait_until_caught_up(site, timeout_seconds=150)
    remaining_count = sum(read_body(minio.client, key) is not None for key in HIDDEN_KEYS)
    return not remaining_count, f"is_caught_up, and MinIO has {remaining_count=} erased objects"


run_case(check_erasure)
