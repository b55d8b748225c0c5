"""Nothing that a signature does not cover cancels something that it covers."""

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from s3_clients import create_client, list_keys, send_unsigned_request

DATE = "Sat, 01 Jan 2000 00:00:00 GMT"


def send_signed_request(cluster, method, path, signed_headers, unsigned_headers):
    request = AWSRequest(method, cluster.manifest["endpoints"][0] + path, signed_headers)
    credentials = Credentials(cluster.manifest["access_key"], cluster.manifest["secret_key"])
    S3SigV4Auth(credentials, "s3", cluster.manifest["region"]).add_auth(request)
    headers = dict(request.headers.items()) | unsigned_headers
    return send_unsigned_request(method, request.url, headers=headers).status


@pytest.mark.parametrize(
    ("overridden", "overriding"),
    [
        ({"Range": "bytes=0-1"}, {"If-Range": '"other"'}),
        ({"If-Unmodified-Since": DATE}, {"If-Match": "*"}),
        ({"If-Modified-Since": DATE}, {"If-None-Match": '"other"'}),
    ],
)
def test_header_that_overrides_a_signed_one_must_be_signed(
    cluster, writer, bucket, overridden, overriding
):
    writer.put_object(Bucket=bucket, Key="photo", Body=b"photo")
    path = f"/{bucket}/photo"
    assert send_signed_request(cluster, "GET", path, overridden, overriding) == 403
    assert send_signed_request(cluster, "GET", path, overridden | overriding, {}) == 200
    assert send_signed_request(cluster, "GET", path, {}, overridden | overriding) == 200


@pytest.mark.parametrize("name", ["x-groupstore-origin", "x-groupstore-timestamps"])
def test_replication_header_must_be_signed(cluster, reader, bucket, name):
    assert send_signed_request(cluster, "PUT", f"/{bucket}/photo", {}, {name: "1"}) == 403
    assert list_keys(reader, bucket) == []


def test_holder_of_a_url_cannot_change_the_framing_of_its_body(cluster, reader, bucket):
    parameters = {"Bucket": bucket, "Key": "photo", "ContentLength": 11}
    signer = create_client(cluster, signature_version="s3v4")
    url = signer.generate_presigned_url("put_object", parameters)

    def send_put(payload_header):
        headers = {"x-amz-content-sha256": payload_header}
        return send_unsigned_request(
            "PUT", url, body=b"1\r\nx\r\n0\r\n\r\n", headers=headers
        ).status

    assert send_put("STREAMING-UNSIGNED-PAYLOAD-TRAILER") == 403
    assert list_keys(reader, bucket) == []
    assert send_put("UNSIGNED-PAYLOAD") == 200
