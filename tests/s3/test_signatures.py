"""What a signature covers. botocore computes every signature here."""

import base64
import hashlib
import re
import time
import zlib

import pytest
from botocore.auth import HmacV1Auth, S3SigV4Auth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from s3_clients import create_client, expect_error, list_keys, read_object, send_unsigned_request

CHUNKS = [b"a" * 70_000, b"b" * 10]


def sign_request(cluster, signer_class, request):
    credentials = Credentials(cluster.manifest["access_key"], cluster.manifest["secret_key"])
    signer = signer_class(credentials, "s3", cluster.manifest["region"])
    signer.add_auth(request)
    return signer


def send_request(request):
    headers = dict(request.headers.items())
    return send_unsigned_request(request.method, request.url, body=request.data, headers=headers)


def create_put(cluster, bucket, headers):
    return AWSRequest("PUT", f"{cluster.manifest['endpoints'][0]}/{bucket}/photo", headers)


@pytest.mark.parametrize("signer_class", [HmacV1Auth, S3SigV4Auth])
@pytest.mark.parametrize(
    "change_request",
    [
        lambda request: setattr(request, "method", "DELETE"),
        lambda request: setattr(request, "url", request.url + "2"),
        lambda request: setattr(request, "url", request.url + "/"),
        lambda request: setattr(request, "url", request.url + "?acl"),
        lambda request: request.headers.replace_header("x-amz-meta-album", "8"),
        lambda request: request.headers.replace_header("Content-Type", "text/html"),
        lambda request: request.headers.__delitem__("x-amz-meta-album"),
        lambda request: request.headers.add_header("x-amz-tagging", "a=b"),
    ],
)
def test_changed_request_is_refused(cluster, reader, bucket, signer_class, change_request):
    headers = {"x-amz-meta-album": "two  spaces", "Content-Type": "image/png"}
    changed, original = (create_put(cluster, bucket, headers) for _ in range(2))
    for request in (changed, original):
        sign_request(cluster, signer_class, request)
    change_request(changed)
    assert send_request(changed).status == 403
    assert list_keys(reader, bucket) == []
    assert send_request(original).status == 200


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_only_the_right_secret_signs_unusual_keys(cluster, bucket, version):
    client = create_client(cluster, signature_version=version)
    keys = ["/a//b/../c", "a b+c%2F~=&?#", "é(*)'!"]
    for key in keys:
        client.put_object(Bucket=bucket, Key=key, Body=key)
        assert list_keys(client, bucket, Prefix=key) == [key]
    wrong_key = cluster.manifest | {"secret_key": "wrong"}
    client = create_client(cluster, key=wrong_key, signature_version=version)
    with expect_error("SignatureDoesNotMatch"):
        read_object(client, bucket, keys[0])
    url = client.generate_presigned_url("list_objects", {"Bucket": bucket})
    assert b"SignatureDoesNotMatch" in send_unsigned_request("GET", url).data


@pytest.mark.parametrize("zone", ["GMT", "UTC", "+0000"])
@pytest.mark.parametrize(("age_seconds", "expected_status"), [(0, 200), (3600, 403)])
def test_version_2_date_may_name_any_utc_zone(
    cluster, bucket, monkeypatch, zone, age_seconds, expected_status
):
    date = time.strftime(f"%a, %d %b %Y %H:%M:%S {zone}", time.gmtime(time.time() - age_seconds))
    monkeypatch.setattr("botocore.auth.formatdate", lambda **_: date)
    request = create_put(cluster, bucket, {})
    sign_request(cluster, HmacV1Auth, request)
    assert request.headers["Date"] == date
    assert send_request(request).status == expected_status


def test_path_may_be_decoded_after_signing(cluster, bucket):
    client = create_client(cluster, signature_version="s3v4")
    url = client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "a=b"})
    assert send_unsigned_request("PUT", url.replace("a%3Db", "a=b"), body=b"x").status == 200
    assert list_keys(client, bucket) == ["a=b"]


def test_presigned_part_upload_cannot_replace_the_object(cluster, bucket):
    client = create_client(cluster, signature_version="s3")
    part = {"Bucket": bucket, "Key": "photo", "UploadId": "0", "PartNumber": 1}
    url = client.generate_presigned_url("upload_part", part).replace("uploadId=0&", "")
    url = url.replace("partNumber=1", "partNumber=1%26uploadId%3D0")
    assert send_unsigned_request("PUT", url, body=b"x").status == 400
    assert list_keys(client, bucket) == []


@pytest.mark.parametrize("repeat_count", [50, 5000])
def test_repeated_signed_header_is_refused(cluster, bucket, repeat_count):
    request = create_put(cluster, bucket, {"a": "x" * 16_000})
    sign_request(cluster, S3SigV4Auth, request)
    authorization = request.headers["Authorization"].replace("=a;", "=" + "a;" * repeat_count)
    request.headers.replace_header("Authorization", authorization)
    assert b"<Code>InvalidRequest</Code>" in send_request(request).data


def create_chunked_put(cluster, bucket, has_trailer):
    payload = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" + "-TRAILER" * has_trailer
    size = sum(map(len, CHUNKS))
    headers = {"X-Amz-Content-SHA256": payload, "x-amz-decoded-content-length": str(size)}
    if has_trailer:
        headers["x-amz-trailer"] = "x-amz-checksum-crc32"
    request = create_put(cluster, bucket, headers)
    signer = sign_request(cluster, SigV4Auth, request)
    signatures = [request.headers["Authorization"][-64:]]

    def sign_link(kind, *parts):
        lines = [f"AWS4-HMAC-SHA256-{kind}", request.context["timestamp"]]
        lines += [signer.credential_scope(request), signatures[-1]]
        lines += [hashlib.sha256(part).hexdigest() for part in parts]
        signatures.append(signer.signature("\n".join(lines), request))
        return signatures[-1].encode()

    request.data = b"\r\n".join(
        b"%x;chunk-signature=%s\r\n%s" % (len(chunk), sign_link("PAYLOAD", b"", chunk), chunk)
        for chunk in [*CHUNKS, b""]
    )
    if has_trailer:
        crc = base64.b64encode(zlib.crc32(b"".join(CHUNKS)).to_bytes(4))
        trailer = b"x-amz-checksum-crc32:" + crc
        signature = sign_link("TRAILER", trailer + b"\n")
        request.data += b"%s\r\nx-amz-trailer-signature:%s\r\n" % (trailer, signature)
    request.data += b"\r\n"
    return request


@pytest.mark.parametrize(
    ("has_trailer", "pattern", "replacement"),
    [
        (False, b"\naa", b"\nax"),
        (False, b"\nbb", b"\nbx"),
        (False, rb";chunk-signature=\w+", b""),
        (False, rb"\n0;chunk-signature=\w+", b"\n0;chunk-signature=" + b"0" * 64),
        (True, rb"crc32:.{8}", b"crc32:AAAAAA=="),
        (True, rb"x-amz-trailer-signature:\w+", b""),
    ],
)
def test_signed_chunks_are_stored_only_unchanged(
    cluster, reader, bucket, has_trailer, pattern, replacement
):
    request = create_chunked_put(cluster, bucket, has_trailer)
    request.data = re.sub(pattern, replacement, request.data)
    assert b"SignatureDoesNotMatch" in send_request(request).data
    assert list_keys(reader, bucket) == []
    assert send_request(create_chunked_put(cluster, bucket, has_trailer)).status == 200
    assert read_object(reader, bucket, "photo") == b"".join(CHUNKS)


def test_idempotency_key_added_after_signing_does_not_block_the_signer(cluster, reader, bucket):
    request = create_put(cluster, bucket, {})
    sign_request(cluster, S3SigV4Auth, request)
    request.headers.add_header("Idempotency-Key", "remove-avatar")
    assert send_request(request).status == 200
    deletion = AWSRequest("DELETE", request.url, {"Idempotency-Key": "remove-avatar"})
    sign_request(cluster, S3SigV4Auth, deletion)
    assert send_request(deletion).status == 204
    assert list_keys(reader, bucket) == []
