"""R1, R5: deletions must be retried while the target's load balancer answers 404 to everything.

An ingress without a route answers 404, also to HeadBucket. That lasts 3 s, in which the source
deletes 20 objects. --control answers 503 instead.
"""

import time

from sites import (
    BUCKET,
    IS_CONTROL,
    Site,
    connect_sites,
    list_keys,
    run_case,
    wait_until_caught_up,
)


def check_deletions(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy = connect_sites(first, second)
    keys = [f"photo-{number}" for number in range(20)]
    for key in keys:
        first.client.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
    wait_until_caught_up(first)
    proxy.on_request = lambda *_: 503 if IS_CONTROL else 404
    for key in keys:
        first.client.delete_object(Bucket=BUCKET, Key=key)
    time.sleep(3)
    proxy.on_request = lambda *_: None
    wait_until_caught_up(first)
    remaining_count, feed = len(list_keys(second.client)), first.get_feed()
    description = (
        f"the target has {remaining_count} of 20 deleted objects, with is_caught_up, "
        f"skipped_count={feed['skipped_count']} and error={feed['error']}"
    )
    return not remaining_count, f"FAIL: {description}" if remaining_count else description


run_case(check_deletions)
