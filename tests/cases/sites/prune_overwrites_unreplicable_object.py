"""docs/replication.md, `--resync --prune`: "An object that cannot be replicated to this site
stays."

The first site writes two objects with Latin-1 metadata, which is not replicated. One of the keys
had an earlier version that both sites have. The second site runs `--resync --prune`. --control
writes no earlier version.
"""

import time

import botocore.auth
from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case, wait_until_caught_up
from support import wait_until

# http.client sends header values as Latin-1, so the signature must cover those bytes.
compute_sha256 = botocore.auth.sha256
botocore.auth.sha256 = lambda data=b"": compute_sha256(data.replace(b"Z\xc3\xbcrich", b"Z\xfcrich"))


def check_prune(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    connect_sites(first, second)
    connect_sites(second, first)
    if not IS_CONTROL:
        first.client.put_object(Bucket=BUCKET, Key="overwritten", Body=b"old")
    wait_until_caught_up(first, second)
    keys = ["created", "overwritten"]
    for key in keys:
        response = first.send_request(
            "PUT", f"/{BUCKET}/{key}", b"only copy", {"x-amz-meta-city": "Z\xfcrich"}
        )
        assert response[0] == 200, response
    wait_until(lambda: first.get_feed()["dead_letter_count"] == 2)
    second.start_replication("--resync", "--prune")
    time.sleep(3)
    wait_until_caught_up(second)
    bodies = {key: first.send_request("GET", f"/{BUCKET}/{key}")[2][:40] for key in keys}
    return set(bodies.values()) == {
        b"only copy"
    }, f"the first site has {bodies}, expected b'only copy' twice"


run_case(check_prune)
