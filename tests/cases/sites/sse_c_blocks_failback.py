"""After the way back, the later write wins and the sites are equal.

The first site has an SSE-C object. After a failover, a client writes that key at the second site
without SSE-C. --control writes the first object without SSE-C.
"""

import base64
import hashlib
import time

from sites import BUCKET, IS_CONTROL, Site, connect_sites, run_case, wait_until_caught_up

CUSTOMER_KEY = b"k" * 32
SSE_HEADERS = {
    "x-forwarded-proto": "https",
    "x-amz-server-side-encryption-customer-algorithm": "AES256",
    "x-amz-server-side-encryption-customer-key": base64.b64encode(CUSTOMER_KEY).decode(),
    "x-amz-server-side-encryption-customer-key-md5": base64.b64encode(
        hashlib.md5(CUSTOMER_KEY).digest()
    ).decode(),
}


def check_failback(directory, stack):
    first = stack.enter_context(
        Site(directory / "first", 17500, "--gateway-args=--trusted-proxy 127.0.0.1/32")
    )
    second = stack.enter_context(Site(directory / "second", 17700))
    connect_sites(first, second)
    connect_sites(second, first)
    headers = {} if IS_CONTROL else SSE_HEADERS
    response = first.send_request("PUT", f"/{BUCKET}/report", b"old", headers)
    assert response[0] == 200, response
    wait_until_caught_up(first, second)
    second.client.put_object(Bucket=BUCKET, Key="report", Body=b"new")
    time.sleep(5)
    second.start_replication("--resync", "--prune")
    time.sleep(10)
    body = first.send_request("GET", f"/{BUCKET}/report", headers=headers)[2]
    letters = second.run_admin("list-dead-letters", BUCKET, "--target", "other").strip()
    return body != b"old", (
        f"after --resync --prune the first site serves {body[:40]}; "
        f"is_caught_up={second.get_feed()['is_caught_up']}; "
        f"compare={second.list_differences()}; dead letters={letters}"
    )


run_case(check_failback)
