"""An object must not expire by a tag whose removal the other site had acknowledged before.

Two-way, with the link down. The second site changes state=trash to state=keep. The first site then
runs a rule that expires state=trash, and the link returns. --control keeps the link up. With
--failback the direction from the second site returns first, as in "The way back".
"""

import datetime
import sys
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, list_keys, run_case, wait_until_caught_up
from support import wait_until


def check_objects(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    forward_proxy, reverse_proxy = connect_sites(first, second), connect_sites(second, first)
    keys = [f"photo-{number}" for number in range(20)]
    for key in [*keys, "sentinel"]:
        first.client.put_object(Bucket=BUCKET, Key=key, Body=key.encode(), Tagging="state=trash")
    wait_until_caught_up(first, second)
    if not IS_CONTROL:
        forward_proxy.on_request = reverse_proxy.on_request = lambda *_: 503
    for key in keys:
        second.client.put_object_tagging(
            Bucket=BUCKET, Key=key, Tagging={"TagSet": [{"Key": "state", "Value": "keep"}]}
        )
    time.sleep(3)
    rule = {"Status": "Enabled", "Filter": {"Tag": {"Key": "state", "Value": "trash"}}}
    rule["Expiration"] = {"Date": datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)}
    for site in (first, second):
        site.client.put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]}
        )
    wait_until(
        lambda: (
            "sentinel" not in list_keys(first.client) if IS_CONTROL else not list_keys(first.client)
        ),
        100,
    )
    reverse_proxy.on_request = lambda *_: None
    if "--failback" in sys.argv:
        wait_until_caught_up(second)
    forward_proxy.on_request = lambda *_: None
    wait_until_caught_up(first, second)
    counts = [len(set(keys) & set(list_keys(site.client))) for site in (first, second)]
    return counts == [20, 20], f"the sites have {counts} of the 20 objects with state=keep"


run_case(check_objects)
