"""At a groupstore a key must never return to an older state, also when a request is delayed.

A replicated PUT is delayed. The target gets a new access key with `create-target --replace`, the
object is deleted, and then the PUT arrives. --control replaces the target but keeps its access key.
"""

import threading

from sites import BUCKET, IS_CONTROL, Proxy, Site, read_body, run_case, wait_until_caught_up
from support import wait_until


def check_fence(directory, stack):
    first = stack.enter_context(Site(directory / "first", 17500))
    second = stack.enter_context(Site(directory / "second", 17700))
    proxy, credential = Proxy(second.endpoints[0]), second.create_credential("old")
    first.create_target(proxy.url, credential)
    first.start_replication()
    wait_until_caught_up(first)
    request_sent, request_released = threading.Event(), threading.Event()

    def delay_put(method, _):
        if method == "PUT":
            request_sent.set()
            request_released.wait(60)

    proxy.on_request = delay_put
    first.client.put_object(Bucket=BUCKET, Key="photo", Body=b"private")
    assert request_sent.wait(20)
    credential = credential if IS_CONTROL else second.create_credential("new")
    first.create_target(second.endpoints[0], credential, "--replace")
    wait_until(lambda: read_body(second.client, "photo") == b"private")
    first.client.delete_object(Bucket=BUCKET, Key="photo")
    wait_until(lambda: read_body(second.client, "photo") is None)
    request_released.set()
    for _ in range(8):
        wait_until_caught_up(first)
    body = read_body(second.client, "photo")
    return body is None, f"the late request was {proxy.log[-1]}; the deleted key has body={body}"


run_case(check_fence)
