"""An x-groupstore-origin header that the signature does not cover must not stop replication.

The holder of a request that an --admin key signed has only a --read key of the target site.
"""

import json
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up
from support import Target

ORIGIN_HEADER = "x-groupstore-origin"


def check_behaviour(directory, stack):
    source, target = (
        stack.enter_context(Site(directory / name, port))
        for name, port in (("source", 17500), ("target", 17600))
    )
    connect_sites(source, target)
    for key in ("overwritten", "deleted"):
        source.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    wait_until_caught_up(source)
    credential = json.loads(target.run_admin("create-key", "reader", "--read", BUCKET))
    reader = Target(target.endpoints, credential["access_key"], credential["secret_key"])
    site_id = (
        reader.send_request("HEAD", f"/{BUCKET}", unsigned_headers={ORIGIN_HEADER: "0:0"})[1]
        .get(ORIGIN_HEADER, "0")
        .split(":")[0]
    )
    headers = {} if IS_CONTROL else {ORIGIN_HEADER: f"{site_id}:{int(time.time() * 1000)}"}
    requests = (
        ("PUT", "created", b"new"),
        ("PUT", "overwritten", b"new"),
        ("DELETE", "deleted", None),
    )
    statuses = [
        source.send_request(method, f"/{BUCKET}/{key}", body, unsigned_headers=headers)[0]
        for method, key, body in requests
    ]
    time.sleep(5)
    wait_until_caught_up(source)
    bodies = {
        key: (read_body(source.client, key), read_body(target.client, key))
        for _, key, _ in requests
    }
    return all(
        left == right for left, right in bodies.values()
    ), f"{statuses=}; is_caught_up is true with (source, target) = {bodies}"


run_case(check_behaviour)
