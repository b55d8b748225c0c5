"""Two-way sites must become equal.

The second site's clock is 3 s behind. An object of the first site arrives at the second, and a
client then overwrites, deletes or tags it there. No two changes are concurrent. --control has no
skew.
"""

from pathlib import Path

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up
from support import wait_until


def check_convergence(directory, stack):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    environment = {"LD_PRELOAD": str(library), "FAKETIME": "+0" if IS_CONTROL else "-3"}
    environment |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700, environment=environment))
    connect_sites(first, second)
    connect_sites(second, first)
    wait_until_caught_up(first, second)
    tagging = {"TagSet": [{"Key": "state", "Value": "new"}]}
    changes = {
        "overwritten": lambda **x: second.client.put_object(Body=b"new", **x),
        "deleted": second.client.delete_object,
        "tagged": lambda **x: second.client.put_object_tagging(Tagging=tagging, **x),
    }
    for key, change_object in changes.items():
        first.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
        wait_until(lambda key=key: read_body(second.client, key) == b"old")
        change_object(Bucket=BUCKET, Key=key)
    for _ in range(8):
        wait_until_caught_up(first, second)
    differences = first.list_differences()
    health = [site.get_status()["health"] for site in (first, second)]
    return not differences, f"both sites are caught up, health={health}, differences={differences}"


run_case(check_convergence)
