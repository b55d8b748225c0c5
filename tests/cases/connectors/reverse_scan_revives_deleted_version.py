"""Replicating a bucket back "copies nothing", and a change is not sent back to its origin.

The first site permanently deletes current versions while its link to the second is slow (3 s a
request). The replication back is then started. --control starts it after the first site has caught
up.
"""

import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up


def check_versions(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    first.enable_versioning()
    proxy = connect_sites(first, second)
    first.client.put_object(Bucket=BUCKET, Key="rolled-back", Body=b"good")
    expected_bodies = {"rolled-back": b"good", "removed": None}
    version_ids = {
        key: first.client.put_object(Bucket=BUCKET, Key=key, Body=b"mistake")["VersionId"]
        for key in expected_bodies
    }
    wait_until_caught_up(first)
    proxy.on_request = lambda *_: time.sleep(3)
    for key, version_id in version_ids.items():
        first.client.delete_object(Bucket=BUCKET, Key=key, VersionId=version_id)
    assert {key: read_body(first.client, key) for key in version_ids} == expected_bodies
    if IS_CONTROL:
        wait_until_caught_up(first)
    connect_sites(second, first)
    for _ in range(4):
        wait_until_caught_up(first, second)
    bodies = [{key: read_body(x.client, key) for key in version_ids} for x in (first, second)]
    return bodies == [expected_bodies] * 2, f"the sites have {bodies}, expected {expected_bodies}"


run_case(check_versions)
