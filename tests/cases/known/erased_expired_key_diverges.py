"""Two-way sites must become equal, and an erasure wins over the other site's earlier tags.

The second site writes an object, which the first, versioned site receives. During an outage, it
expires at the first site, the second changes its tags, and the first erases it. The outage ends
before the erasure's delivery timeout. --control omits the change of tags.
"""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from sites import (
    BUCKET,
    IS_CONTROL,
    Site,
    connect_sites,
    read_body,
    run_case,
    wait_until,
    wait_until_caught_up,
)

KEY = "alice/photo"
RULE = {
    "ID": "expiry",
    "Status": "Enabled",
    "Filter": {"Prefix": "alice/"},
    "Expiration": {"Date": datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)},
}


def check_convergence(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500, "--gateways=1", shard_count=1))
    second = stack.enter_context(Site(directory / "second", 17700, "--gateways=1", shard_count=1))
    first.enable_versioning()
    proxies = [connect_sites(first, second), connect_sites(second, first)]
    second.client.put_object(Bucket=BUCKET, Key=KEY, Body=b"erased")
    wait_until_caught_up(first, second)
    for proxy in proxies:
        proxy.on_request = lambda *_: 503
    first.client.put_bucket_lifecycle_configuration(
        Bucket=BUCKET, LifecycleConfiguration={"Rules": [RULE]}
    )
    wait_until(lambda: read_body(first.client, KEY) is None)
    first.client.delete_bucket_lifecycle(Bucket=BUCKET)
    if not IS_CONTROL:
        tagging = {"TagSet": [{"Key": "scanned", "Value": "yes"}]}
        second.client.put_object_tagging(Bucket=BUCKET, Key=KEY, Tagging=tagging)
    time.sleep(0.5)
    with ThreadPoolExecutor() as executor:
        erasure = executor.submit(first.run_admin, "erase", f"{BUCKET}/alice/")
        wait_until(lambda: "Versions" not in first.client.list_object_versions(Bucket=BUCKET))
        for proxy in proxies:
            proxy.on_request = lambda *_: None
        erasure.result()
    for _ in range(2):
        wait_until_caught_up(first, second)
    bodies = [read_body(site.client, KEY) for site in (first, second)]
    return bodies == [None, None], f"after the erasure, the caught-up sites have {bodies=}"


run_case(check_convergence)
