"""One request must not keep a gateway from answering its other clients within 2 s.

The bucket's policy denies 40 crawlers by aws:UserAgent. A key with only --read sends one
DeleteObjects request of 1,000 versions, all of which are refused, with a User-Agent of 30 KB.
Another client reads an object of another bucket meanwhile. With --control, the User-Agent has 70
bytes.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import (
    IS_CONTROL,
    create_key,
    encode_head,
    open_socket,
    read_response,
    run_case,
    start_cluster,
)


def send_bytes(target, request):
    """Returns the status and the seconds until the answer."""
    start_time = time.monotonic()
    with open_socket(target) as connection:
        connection.settimeout(150)
        connection.sendall(request)
        return read_response(connection)[0], time.monotonic() - start_time


def check_latency():
    with start_cluster("--gateways=1") as cluster:
        client = cluster.create_client()
        for bucket in ("photos", "other"):
            client.create_bucket(Bucket=bucket)
        client.put_object(Bucket="other", Key="a", Body=b"x")
        statement = {
            "Effect": "Deny",
            "Principal": "*",
            "Action": "s3:*",
            "Resource": "arn:aws:s3:::photos/*",
            "Condition": {
                "StringLike": {"aws:UserAgent": [f"*Crawler{index}*" for index in range(40)]}
            },
        }
        client.put_bucket_policy(Bucket="photos", Policy=json.dumps({"Statement": [statement]}))
        reader = create_key(cluster, "reader", "--read", "photos/public/")
        objects = "".join(
            f"<Object><Key>{index}</Key><VersionId>null</VersionId></Object>"
            for index in range(1000)
        )
        body = f"<Delete>{objects}</Delete>".encode()
        headers = {
            "Content-Length": len(body),
            "User-Agent": "Crawler" * (10 if IS_CONTROL else 4400),
        }
        answers = []
        with ThreadPoolExecutor(1) as pool:
            deletion = pool.submit(
                send_bytes, reader, encode_head(reader, "POST", "/photos?delete", headers) + body
            )
            while not deletion.done() or not answers:
                answers.append(send_bytes(cluster, encode_head(cluster, "GET", "/other/a")))
        status, seconds = max(answers, key=lambda answer: answer[1])
        return seconds <= 2, (
            f"the DeleteObjects took {deletion.result()[1]:.1f} s; the slowest GET of "
            "another key and bucket got "
            f"status={status} after {seconds:.2f} s"
        )


run_case(check_latency)
