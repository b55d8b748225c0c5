"""Lifecycle rules must expire objects, whatever the keys of the bucket's multipart uploads are.

Some uploads have keys that continue another key with U+0000. --control uses U+0001 instead.
"""

import time
from urllib.parse import quote

from case import run_case


def check_behaviour(cluster, is_control):
    client, separator = (
        cluster.create_client(retries={"total_max_attempts": 5}),
        "\x01" if is_control else "\x00",
    )
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="expired", Body=b"photo")
    for key in ["a"] * 260 + [f"a{separator}!{index}" for index in range(200)]:
        assert cluster.send_request("POST", f"/photos/{quote(key)}?uploads", b"")[0] == 200
    rule = {
        "ID": "all",
        "Status": "Enabled",
        "Filter": {},
        "Expiration": {"Date": "2020-01-01T00:00:00Z"},
        "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1},
    }
    client.put_bucket_lifecycle_configuration(
        Bucket="photos", LifecycleConfiguration={"Rules": [rule]}
    )
    start = time.monotonic()
    while (
        status := cluster.send_request("HEAD", "/photos/expired")[0]
    ) != 404 and time.monotonic() < start + 60:
        time.sleep(0.5)
    return (
        status == 404,
        f"HEAD of the expired object: status={status} after {time.monotonic() - start:.0f} s",
    )


run_case(check_behaviour)
