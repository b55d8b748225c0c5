"""R4, P2: an object that a client restores by removing its delete marker must stay.

Two-way and versioned, with no fault. The second site wrote the objects, as during a failover.
A client of the first site deletes each one, and removes the marker once the second site has the
deletion. --control waits until both sites are caught up before it removes the markers.
"""

import time

from sites import (
    BUCKET,
    IS_CONTROL,
    Site,
    list_keys,
    read_body,
    run_case,
    wait_until_caught_up,
)

KEY_COUNT = 40


def check_objects(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    for source, target in ((first, second), (second, first)):
        source.enable_versioning()
        source.create_target(target.endpoints[0], target.create_credential())
        source.start_replication()
    keys = [f"photo-{number}" for number in range(KEY_COUNT)]
    for key in keys:
        second.client.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
    wait_until_caught_up(first, second)
    marker_ids = {}
    for key in keys:
        marker_ids[key] = first.client.delete_object(Bucket=BUCKET, Key=key)["VersionId"]
        if not IS_CONTROL:
            deadline = time.monotonic() + 10
            while read_body(second.client, key) and time.monotonic() < deadline:
                time.sleep(0.01)
            first.client.delete_object(Bucket=BUCKET, Key=key, VersionId=marker_ids.pop(key))
    wait_until_caught_up(first, second)
    for key, marker_id in marker_ids.items():
        first.client.delete_object(Bucket=BUCKET, Key=key, VersionId=marker_id)
    wait_until_caught_up(first, second)
    counts = [len(list_keys(site.client)) for site in (first, second)]
    is_right = counts == [KEY_COUNT, KEY_COUNT]
    description = f"the sites have {counts} of {KEY_COUNT} restored objects, and are caught up"
    return is_right, description if is_right else f"FAIL: {description}"


run_case(check_objects)
