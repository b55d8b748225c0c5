"""Two-way sites must become equal, and the later write must win.

Both sites replace the metadata of one 100 MiB object (CopyObject onto itself), the second site
0.3 s after the first. No fault and no proxy. --control waits for the replication in between.
"""

import os
import time

from sites import BUCKET, IS_CONTROL, Site, run_case, wait_until_caught_up
from support import MIB


def check_convergence(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500, "--parity=1"))
    second = stack.enter_context(Site(directory / "second", 17700, "--parity=1"))
    for source, target in (first, second), (second, first):
        source.create_target(target.endpoints[0], target.create_credential())
        source.start_replication()
    location = {"Bucket": BUCKET, "Key": "video"}
    first.client.put_object(Body=os.urandom(100 * MIB), **location)
    wait_until_caught_up(first, second)

    def set_title(site, title):
        options = {"MetadataDirective": "REPLACE", "Metadata": {"title": title}}
        site.client.copy_object(CopySource=location, **options, **location)

    for attempt in range(3):
        set_title(first, f"earlier-{attempt}")
        wait_until_caught_up(first, second) if IS_CONTROL else time.sleep(0.3)
        set_title(second, f"later-{attempt}")
        for _ in range(4):
            wait_until_caught_up(first, second)
        titles = [x.client.head_object(**location)["Metadata"]["title"] for x in (first, second)]
        if titles != [f"later-{attempt}"] * 2:
            return False, f"both sites are caught up with titles={titles}, expected later-{attempt}"
    return True, "the later write won at both sites 3 times"


run_case(check_convergence)
