"""A write that crosses a later deletion must stay deleted, also if a client changes its tags.

Replication is two-way. The first site's copy of an overwrite is in transit while a client of the
second site deletes the key, and that deletion reaches the first site. The copy then arrives, and
the link from the first site fails for a moment. A client of the second site tags the object.
--control leaves out the tags. --versioned enables versioning.
"""

import sys
import threading

from sites import (
    BUCKET,
    IS_CONTROL,
    Proxy,
    Site,
    read_body,
    run_case,
    wait_until,
    wait_until_caught_up,
)


def check_deletion(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy, backward_proxy = Proxy(second.endpoints[0]), Proxy(first.endpoints[0])
    for source, target, url in ((first, second, proxy.url), (second, first, backward_proxy.url)):
        if "--versioned" in sys.argv:
            source.enable_versioning()
        source.create_target(url, target.create_credential())
        source.start_replication()
    first.client.put_object(Bucket=BUCKET, Key="photo", Body=b"original")
    wait_until_caught_up(first, second)
    put_arrived, put_released = threading.Event(), threading.Event()

    def delay_put(method, _):
        if put_arrived.is_set():
            return 503
        if method == "PUT":
            put_arrived.set()
            put_released.wait(30)

    # The two changes cross, so the copy's condition is that the key is absent.
    proxy.on_request = lambda *_: 503
    backward_proxy.on_request = lambda *_: 503
    first.client.put_object(Bucket=BUCKET, Key="photo", Body=b"earlier write")
    second.client.delete_object(Bucket=BUCKET, Key="photo")
    proxy.on_request = delay_put
    assert put_arrived.wait(30), "no PUT was replicated"
    backward_proxy.on_request = lambda *_: None
    wait_until(lambda: read_body(first.client, "photo") is None)
    wait_until_caught_up(second)
    put_released.set()
    wait_until(lambda: read_body(second.client, "photo"))
    if not IS_CONTROL:
        tagging = {"TagSet": [{"Key": "scanned", "Value": "yes"}]}
        second.client.put_object_tagging(Bucket=BUCKET, Key="photo", Tagging=tagging)
    wait_until_caught_up(second)
    proxy.on_request = lambda *_: None
    wait_until_caught_up(first, second)
    bodies = [read_body(site.client, "photo") for site in (first, second)]
    return bodies == [None, None], f"after the later DELETE, the caught-up sites have {bodies}"


run_case(check_deletion)
