"""One read-only key must not make a gateway refuse the XML requests of every other key.

The key sends unfinished DeleteObjects documents, and then one byte per second on each connection.
The root key tries a multipart completion, a DeleteObjects and a PutBucketPolicy, before and after
the read-only key is revoked. With --control, the connections send no further bytes.
"""

import contextlib
import json
import threading
import time
from collections import Counter

from access_support import (
    IS_CONTROL,
    create_key,
    encode_head,
    open_socket,
    run_admin,
    run_case,
    start_cluster,
)

DOCUMENT_SIZES = [7_000_000] * 8 + [60_000] * 400 + [10] * 100


def send_or_ignore(connection, data):
    with contextlib.suppress(OSError):
        connection.sendall(data)


def check_fairness():
    with start_cluster("--gateways=1", "--gateway-args=--memory-budget 1GiB") as cluster:
        client = cluster.create_client()
        for bucket in ("photos", "other"):
            client.create_bucket(Bucket=bucket)
        reader = create_key(cluster, "reader", "--read", "photos/public/")
        upload_id = client.create_multipart_upload(Bucket="other", Key="a")["UploadId"]
        etag = client.upload_part(
            Bucket="other", Key="a", UploadId=upload_id, PartNumber=1, Body=b"x"
        )["ETag"]
        statement = {
            "Effect": "Deny",
            "Principal": {"AWS": reader.access_key},
            "Action": "s3:*",
            "Resource": "*",
        }
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        requests = [
            (
                "POST",
                f"/other/a?uploadId={upload_id}",
                f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>",
            ),
            ("POST", "/other?delete", "<Delete><Object><Key>b</Key></Object></Delete>"),
            ("PUT", "/photos?policy", json.dumps({"Statement": [statement]})),
        ]
        connections, stop_event = [], threading.Event()

        def send_spaces():
            while not stop_event.wait(1) and not IS_CONTROL:
                for connection in list(connections):
                    send_or_ignore(connection, b" ")

        def count_statuses():
            time.sleep(5)
            return dict(Counter(cluster.send_request(*request)[0] for request in requests * 4))

        threading.Thread(target=send_spaces, daemon=True).start()
        head = encode_head(reader, "POST", "/photos?delete", {"Content-Length": 8_000_000})
        for size in DOCUMENT_SIZES:
            connection = open_socket(cluster)
            send_or_ignore(connection, head + b" " * size)
            connections.append(connection)
            time.sleep(0.002)
        before = count_statuses()
        run_admin(cluster, "revoke-key", reader.access_key)
        after = count_statuses()
        stop_event.set()
        for connection in connections:
            connection.close()
        return (
            503 not in before | after,
            f"the root key got statuses={before}, and {after} after the revocation",
        )


run_case(check_fairness)
