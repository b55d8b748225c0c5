"""Without --prune, a resync must not replace the other site's later change.

Only the second site changes tags, while its link to the first takes 3 s a request. The first site
runs `replicate --resync`. --control runs no resync.
"""

import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_tags, run_case, wait_until_caught_up


def check_tags(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    connect_sites(first, second)
    proxy = connect_sites(second, first)
    keys = [f"photo-{number}" for number in range(20)]
    for key in keys:
        second.client.put_object(Bucket=BUCKET, Key=key, Body=b"x", Tagging="state=trash")
    wait_until_caught_up(first, second)
    proxy.on_request = lambda *_: time.sleep(3)
    for key in keys:
        tagging = {"TagSet": [{"Key": "state", "Value": "keep"}]}
        second.client.put_object_tagging(Bucket=BUCKET, Key=key, Tagging=tagging)
    if not IS_CONTROL:
        first.start_replication("--resync")
    for _ in range(3):
        wait_until_caught_up(first, second)
    tags = [[read_tags(site.client, key)["state"] for site in (first, second)] for key in keys]
    return tags == [["keep", "keep"]] * len(keys), (
        f"{tags.count(['trash', 'trash'])} of {len(keys)} acknowledged changes of tags are "
        "undone at both sites"
    )


run_case(check_tags)
