"""A key must not delete, erase or reconfigure anything over 1 s after its revocation.

Sends the heads of DeleteObjects, EraseObjects and PutBucketPolicy with chunked bodies, revokes the
keys, and sends one space every 5 s. After 70 s, longer than the stall timeout, it sends the
documents, which name objects that were written after the revocation. With --control, the heads are
sent after the revocation too.
"""

import json
import time
import urllib.error
import urllib.request
import uuid

from access_support import (
    IS_CONTROL,
    create_key,
    encode_head,
    open_socket,
    read_response,
    run_admin,
    run_case,
    start_cluster,
)

DELAY_SECONDS = 70


def send_chunk(connection, data):
    connection.sendall(b"%x\r\n%s\r\n" % (len(data), data))


def get_anonymous_status(url):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).status
    except urllib.error.HTTPError as error:
        return error.status


def check_revocation():
    with start_cluster("--gateways=1") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        writer = create_key(cluster, "writer", "--write", "photos")
        eraser = create_key(cluster, "eraser", "--erase", "photos")
        admin = create_key(cluster, "admin", "--admin")
        requests = [
            (writer, "POST", "/photos?delete"),
            (eraser, "POST", "/photos?erase"),
            (admin, "PUT", "/photos?publicAccessBlock"),
            (admin, "PUT", "/photos?policy"),
        ]

        def send_heads():
            connections = [open_socket(cluster) for _ in requests]
            for connection, request in zip(connections, requests, strict=False):
                connection.sendall(encode_head(*request, {"Transfer-Encoding": "chunked"}))
            time.sleep(1)
            return connections

        connections = [] if IS_CONTROL else send_heads()
        for key in (writer, eraser, admin):
            run_admin(cluster, "revoke-key", key.access_key)
        time.sleep(2)
        for key in (writer, eraser, admin):
            assert b"InvalidAccessKeyId" in key.send_request("GET", "/photos?location")[2]
        deleted_key, erased_key, private_key = (f"{uuid.uuid4()}/photo.jpg" for _ in range(3))
        for object_key in (deleted_key, erased_key, private_key):
            client.put_object(Bucket="photos", Key=object_key, Body=b"written after the revocation")
        for _ in range(0 if IS_CONTROL else DELAY_SECONDS // 5):
            for connection in connections:
                send_chunk(connection, b" ")
            time.sleep(5)
        statement = {
            "Effect": "Allow",
            "Principal": "*",
            "Action": "s3:*",
            "Resource": "arn:aws:s3:::photos/*",
        }
        documents = [
            f"<Delete><Object><Key>{deleted_key}</Key></Object></Delete>",
            json.dumps({"prefixes": [erased_key]}),
            "<PublicAccessBlockConfiguration/>",
            json.dumps({"Statement": [statement]}),
        ]
        statuses = []
        for connection, document in zip(connections or send_heads(), documents, strict=False):
            send_chunk(connection, document.encode())
            send_chunk(connection, b"")
            statuses.append(read_response(connection)[0])
            connection.close()
        time.sleep(5)
        outcome = {
            "deleted_object": cluster.send_request("GET", f"/photos/{deleted_key}")[0],
            "erased_object": cluster.send_request("GET", f"/photos/{erased_key}")[0],
            "anonymous_get": get_anonymous_status(f"{cluster.endpoints[0]}/photos/{private_key}"),
        }
        expected = {"deleted_object": 200, "erased_object": 200, "anonymous_get": 403}
        return (
            outcome == expected,
            f"the revoked keys' documents got statuses={statuses}; then {outcome}",
        )


run_case(check_revocation)
