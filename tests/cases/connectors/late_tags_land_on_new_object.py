"""Of a write and a change of tags, the write must win, and the sites must become equal.

The first site tags an object. Its PutObjectTagging to the second site takes 2 s, during which a
client overwrites the object at the second site. --control has no delay.
"""

import threading
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, read_tags, run_case, wait_until_caught_up


def check_tags(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy = connect_sites(first, second)
    connect_sites(second, first)
    first.client.put_object(Bucket=BUCKET, Key="photo", Body=b"old")
    wait_until_caught_up(first, second)
    request_sent = threading.Event()

    def delay_tagging(method, path):
        if method == "PUT" and "tagging" in path and not request_sent.is_set():
            request_sent.set()
            time.sleep(0 if IS_CONTROL else 2)

    proxy.on_request = delay_tagging
    tagging = {"TagSet": [{"Key": "state", "Value": "trash"}]}
    first.client.put_object_tagging(Bucket=BUCKET, Key="photo", Tagging=tagging)
    assert request_sent.wait(20)
    time.sleep(0.3)
    second.client.put_object(Bucket=BUCKET, Key="photo", Body=b"new bytes", Tagging="state=keep")
    for _ in range(6):
        wait_until_caught_up(first, second)
    tags = [read_tags(site.client, "photo") for site in (first, second)]
    return tags == [
        {"state": "keep"}
    ] * 2, f"both sites are caught up, the new object has tags={tags}"


run_case(check_tags)
