"""A URL that is presigned for one byte range must not return the rest of the object.

The request has the signed Range header, and an unsigned If-Range that does not match.
With --control, it has no If-Range.
"""

import http.client
from urllib.parse import urlsplit

from access_support import IS_CONTROL, run_case, start_cluster


def send_get(url, headers):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=20)
    connection.request("GET", f"{parts.path}?{parts.query}", headers=headers)
    response = connection.getresponse()
    return response.status, response.read()


def check_presigned_range():
    with start_cluster("--gateways=1") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        target = {"Bucket": "photos", "Key": "archive"}
        client.put_object(**target, Body=b"preview|private remainder")
        url = client.generate_presigned_url("get_object", Params=target | {"Range": "bytes=0-6"})
        assert send_get(url, {})[0] == send_get(url, {"Range": "bytes=0-99"})[0] == 403
        status, body = send_get(
            url, {"Range": "bytes=0-6"} | ({} if IS_CONTROL else {"If-Range": '"x"'})
        )
        return (
            b"private" not in body,
            f"the URL for bytes=0-6 got status={status}, body={body[:90]}",
        )


run_case(check_presigned_range)
