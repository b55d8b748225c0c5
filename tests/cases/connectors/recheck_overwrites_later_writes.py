"""The later write must win.

The second site refuses the writes of some keys with 503 for 10 s, and both sites then catch up and
are equal. The link between them then fails for 30 s, during which only the second site writes those
keys. --control has no refusals.
"""

import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_body, run_case, wait_until_caught_up


def drop_connection(*_):
    raise ConnectionError("the link is down")


def check_later_writes(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxies = [connect_sites(first, second), connect_sites(second, first)]
    wait_until_caught_up(first, second)
    keys = [f"avatar-{number}" for number in range(40)]
    if not IS_CONTROL:
        proxies[0].on_request = lambda method, path: method != "HEAD" and "avatar" in path and 503
    for key in keys:
        first.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    for number in range(100):
        first.client.put_object(Bucket=BUCKET, Key=f"photo-{number}", Body=b"x")
        time.sleep(0.1)
    proxies[0].on_request = lambda *_: None
    wait_until_caught_up(first, second)
    assert not first.list_differences()

    for proxy in proxies:
        proxy.on_request = drop_connection
    first.client.put_object(Bucket=BUCKET, Key="unrelated", Body=b"x")
    for key in keys:
        second.client.put_object(Bucket=BUCKET, Key=key, Body=b"new")
    time.sleep(30)
    for proxy in proxies:
        proxy.on_request = lambda *_: None
    for _ in range(3):
        wait_until_caught_up(first, second)
    bodies = [(read_body(first.client, key), read_body(second.client, key)) for key in keys]
    lost_count, kept_count = bodies.count((b"old", b"old")), bodies.count((b"new", b"new"))
    return kept_count == len(keys), (
        f"of {len(keys)} later writes, {lost_count} are lost at both sites and "
        f"{len(keys) - lost_count - kept_count} differ between the sites"
    )


run_case(check_later_writes)
