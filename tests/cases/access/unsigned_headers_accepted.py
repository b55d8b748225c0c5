"""An x-amz- header that the signature does not cover must be refused.

A URL that is presigned for 11 bytes gets an unsigned x-amz-content-sha256, which makes them the
aws-chunked encoding of 1 byte. A signed form gets unsigned metadata and object lock headers. With
--control, neither request has those headers.
"""

import requests
from access_support import IS_CONTROL, run_case, start_cluster


def check_headers():
    with start_cluster("--gateways=1") as cluster, requests.Session() as http_client:
        http_client.trust_env = False
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        url = client.generate_presigned_url(
            "put_object", Params={"Bucket": "photos", "Key": "a", "ContentLength": 11}
        )
        assert http_client.put(url, data=b"x").status_code == 403
        headers = (
            {} if IS_CONTROL else {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
        )
        is_stored = http_client.put(url, data=b"1\r\nx\r\n0\r\n\r\n", headers=headers).ok
        stored_size = (
            client.head_object(Bucket="photos", Key="a")["ContentLength"] if is_stored else None
        )
        form = client.generate_presigned_post("photos", "b")
        headers = (
            {} if IS_CONTROL else {"x-amz-meta-owner": "42", "x-amz-object-lock-mode": "COMPLIANCE"}
        )
        form_status = http_client.post(
            form["url"], data=form["fields"], files={"file": ("b", b"x")}, headers=headers
        ).status_code
        return stored_size in (None, 11) and (form_status == 204) == IS_CONTROL, (
            f"the URL for 11 bytes has stored_size={stored_size}; the form with "
            f"headers={list(headers)} got status={form_status}"
        )


run_case(check_headers)
