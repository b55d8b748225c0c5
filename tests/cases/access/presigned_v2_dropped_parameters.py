"""The holder of a presigned URL must not be able to drop its signed parameters.

boto3, with its default configuration, presigns a GET of one old version as an attachment. The case
percent-encodes the = and & of the signed parameters, which makes them the name of one parameter.
With --control, it removes those parameters instead.
"""

import http.client
from urllib.parse import urlsplit

from access_support import IS_CONTROL, create_key, run_case, start_cluster


def send_get(url):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=20)
    connection.request("GET", f"{parts.path}?{parts.query}")
    response = connection.getresponse()
    return (
        response.status,
        response.read(),
        response.getheader("Content-Type"),
        response.getheader("Content-Disposition"),
    )


def check_presigned_url():
    with start_cluster("--gateways=1") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        target = {"Bucket": "photos", "Key": "album.html"}
        version_id = client.put_object(**target, Body=b"shared version", ContentType="text/html")[
            "VersionId"
        ]
        signer = create_key(cluster, "signer", "--read", "photos").create_client(
            signature_version=None
        )
        parameters = {
            "VersionId": version_id,
            "ResponseContentDisposition": "attachment",
            "ResponseContentType": "text/plain",
        }
        url = signer.generate_presigned_url("get_object", Params=target | parameters)
        client.put_object(**target, Body=b"later private version", ContentType="text/html")
        assert "AWSAccessKeyId=" in url, url
        assert send_get(url) == (200, b"shared version", "text/plain", "attachment")
        base, query = url.split("?")
        signed = sorted(
            pair for pair in query.split("&") if pair.startswith(("response-", "versionId"))
        )
        others = [pair for pair in query.split("&") if pair not in signed]
        merged = [] if IS_CONTROL else ["%26".join(signed).replace("=", "%3D")]
        status, body, content_type, disposition = send_get(f"{base}?{'&'.join(merged + others)}")
        return status != 200, (
            f"the changed URL got status={status}, body={body[:90]}, Content-Type={content_type}, "
            f"Content-Disposition={disposition}"
        )


run_case(check_presigned_url)
