"""`remove-unreadable` "replicates no deletion, so a second site keeps its copy".

All copies of some objects are damaged at the first site, and the operator runs `remove-unreadable`.
Then `replicate --resync` runs without --prune (with --gap: an outage exceeds --feed-retention
instead). With --versioned the keys have an older, intact version. --control runs no resync and has
no outage.
"""

import collections
import os
import sys
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up


def check_copies(directory, stack):
    first = stack.enter_context(
        Site(directory / "first", 17500, "--gateway-args=--feed-retention 5s")
    )
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy = connect_sites(first, second)
    bodies = {f"photo-{number}": os.urandom(60_000) for number in range(20)}
    if "--versioned" in sys.argv:
        first.enable_versioning()
        for key in bodies:
            first.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    for key, body in bodies.items():
        first.client.put_object(Bucket=BUCKET, Key=key, Body=body)
    wait_until_caught_up(first)
    for path in first.directory.rglob("*"):
        if (
            "storage" in str(path.relative_to(directory))
            and path.is_file()
            and path.stat().st_size > 100_000
        ):
            with path.open("r+b") as file:
                for offset in range(30_000, min(path.stat().st_size - 8, 1_200_000), 50_000):
                    os.pwrite(file.fileno(), b"damaged!", offset)
    first.run_admin("remove-unreadable", "--read-data", "--accept-data-loss")
    removed_keys = [key for key in bodies if read_body(first.client, key) != bodies[key]]
    time.sleep(2)
    assert removed_keys and all(read_body(second.client, key) == bodies[key] for key in bodies)
    if "--gap" in sys.argv:
        proxy.on_request = lambda *_: 503
        for _ in range(4):
            for _number in range(300):
                first.client.put_object(Bucket=BUCKET, Key=f"other-{os.urandom(6).hex()}", Body=b"")
        time.sleep(9)
        proxy.on_request = lambda *_: None
    elif not IS_CONTROL:
        first.start_replication("--resync")
    wait_until_caught_up(first)
    results = [(read_body(second.client, key), bodies[key]) for key in removed_keys]
    counts = collections.Counter(
        "intact" if x == y else "deleted" if x is None else "older version" for x, y in results
    )
    return set(counts) == {"intact"}, (
        f"the only copies of {len(removed_keys)} objects are {dict(counts)}; "
        f"gap_count={first.get_feed()['gap_count']}"
    )


run_case(check_copies)
