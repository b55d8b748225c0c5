"""Replicating a bucket back "copies nothing", and a change is not sent back to its origin.

The first site replicates with --keep-deleted, and deletes 5 objects and erases 5. With no lag, the
second site then starts the replication back (with --resync: it runs already, and is
resynchronized). --control starts the replication back before the deletions, and runs no resync.
"""

import sys
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, list_keys, run_case, wait_until_caught_up
from support import wait_until


def check_source(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    first.create_target(second.endpoints[0], second.create_credential())
    first.start_replication("--keep-deleted")
    if IS_CONTROL or "--resync" in sys.argv:
        connect_sites(second, first)
    for number in range(5):
        for prefix in ("deleted", "erased"):
            first.client.put_object(Bucket=BUCKET, Key=f"{prefix}/{number}", Body=b"x")
    wait_until_caught_up(first)
    for number in range(5):
        first.client.delete_object(Bucket=BUCKET, Key=f"deleted/{number}")
    first.run_admin("erase", f"{BUCKET}/erased/", "--no-wait")
    wait_until(lambda: not list_keys(first.client))
    wait_until_caught_up(first)
    if "--resync" in sys.argv:
        second.start_replication("--resync")
    elif not IS_CONTROL:
        connect_sites(second, first)
    time.sleep(2)
    wait_until_caught_up(first, second)
    keys = list_keys(first.client)
    return not keys, f"the first site has {keys}, expected no object"


run_case(check_source)
