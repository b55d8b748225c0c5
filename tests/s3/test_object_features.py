import base64
import datetime
import hashlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from s3_clients import expect_error, list_keys, read_object, send_raw_request

CHECK_BODY = b"123456789"
# The published check values of the CRCs.
CHECKSUMS = {
    "CRC32": "cbf43926",
    "CRC32C": "e3069283",
    "CRC64NVME": "ae8b14860a799888",
    "SHA1": hashlib.sha1(CHECK_BODY).hexdigest(),
    "SHA256": hashlib.sha256(CHECK_BODY).hexdigest(),
}
OPAQUE_KEYS = ["a", "a/", "a/b", "a//b", "a/../b", "b", "/a", "./a", "a b", "a+b", "a%20b", "%"]
OPAQUE_KEYS += ["📷", "<&>'\"", "a?b#c", " a ", "a\r\nb", "k" * 1024]


def test_keys_are_opaque(writer, reader, bucket):
    for key in OPAQUE_KEYS:
        writer.put_object(Bucket=bucket, Key=key, Body=key.encode())
    for operation, path in [
        ("list_objects", "Contents[].Key"),
        ("list_objects_v2", "Contents[].Key"),
        ("list_object_versions", "Versions[].Key"),
    ]:
        paginator = reader.get_paginator(operation)
        pages = paginator.paginate(Bucket=bucket, PaginationConfig={"PageSize": 2})
        assert list(pages.search(path)) == sorted(OPAQUE_KEYS, key=str.encode)
    for key in OPAQUE_KEYS:
        writer.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
        assert (
            read_object(reader, bucket, key) == read_object(reader, bucket, "copy") == key.encode()
        )
    objects = [{"Key": key, "VersionId": "null"} for key in OPAQUE_KEYS]
    assert writer.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"] == objects
    assert list_keys(reader, bucket) == ["copy"]


def test_control_characters_are_escaped_in_xml(cluster, writer, bucket):
    writer.put_object(Bucket=bucket, Key="a\x01\rb", Body=b"\x01\r")
    _, xml = send_raw_request(cluster, "GET", f"/{bucket}")
    assert b"<Key>a&#x1;&#xd;b</Key>" in xml.replace(b"&#13;", b"&#xd;")
    assert read_object(writer, bucket, "a\x01\rb") == b"\x01\r"


@pytest.mark.parametrize("algorithm", CHECKSUMS)
def test_checksum_is_stored_and_survives_a_copy(writer, reader, bucket, algorithm):
    name, value = (
        f"Checksum{algorithm}",
        base64.b64encode(bytes.fromhex(CHECKSUMS[algorithm])).decode(),
    )
    assert (
        writer.put_object(Bucket=bucket, Key="a", Body=CHECK_BODY, **{name: value})[name] == value
    )
    writer.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a")
    for key in "ab":
        assert reader.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")[name] == value


@pytest.mark.parametrize("method", ["GET", "HEAD"])
def test_conditional_and_partial_reads(cluster, writer, bucket, method):
    etag = writer.put_object(Bucket=bucket, Key="photo", Body=b"photo")["ETag"]
    past, future = "Sat, 01 Jan 2000 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
    for headers, expected in [
        ({"If-Match": f'"other", {etag}'}, 200),
        ({"If-Match": '"other"'}, 412),
        ({"If-None-Match": f"W/{etag}"}, 304),
        ({"If-None-Match": '"other"', "If-Modified-Since": future}, 200),
        ({"If-Modified-Since": future}, 304),
        ({"If-Unmodified-Since": past}, 412),
        ({"If-Match": etag, "If-Unmodified-Since": past}, 200),
        ({"Range": "bytes=1-2", "If-Range": etag}, 206),
        ({"Range": "bytes=1-2", "If-Range": '"other"'}, 200),
        ({"Range": "bytes=5-"}, 416),
    ]:
        status, _ = send_raw_request(cluster, method, f"/{bucket}/photo", headers=headers)
        assert status == expected, headers


def test_one_of_many_conditional_writes_succeeds(cluster, reader, bucket):
    condition = {"If-None-Match": "*"}

    def put_body(number):
        body = str(number).encode()
        return send_raw_request(cluster, "PUT", f"/{bucket}/lock", body, condition, number % 2)[0]

    for numbers in (range(8), range(8, 16)):
        with ThreadPoolExecutor(8) as pool:
            statuses = list(pool.map(put_body, numbers))
        assert sorted(statuses) == [200] + [412] * 7
        current = reader.get_object(Bucket=bucket, Key="lock")
        assert int(current["Body"].read()) == numbers[statuses.index(200)]
        condition = {"If-Match": current["ETag"]}
    with expect_error("PreconditionFailed"):
        reader.delete_object(Bucket=bucket, Key="lock", IfMatch='"other"')
    reader.delete_object(Bucket=bucket, Key="lock", IfMatch=current["ETag"])
    assert put_body(0) == 404


def test_copy_keeps_or_replaces_attributes(writer, bucket):
    source, copy = {"Bucket": bucket, "Key": "source"}, {"Bucket": bucket, "Key": "copy"}
    writer.put_object(
        **source, Body=b"x", CacheControl="max-age=9", Metadata={"a": "1"}, Tagging="t=1"
    )
    writer.copy_object(**copy, CopySource=source, TaggingDirective="REPLACE", Tagging="t=a%20b")
    head = writer.head_object(**copy)
    assert (head["CacheControl"], head["Metadata"]) == ("max-age=9", {"a": "1"})
    assert writer.head_object(**copy, ResponseCacheControl="no-store")["CacheControl"] == "no-store"
    writer.copy_object(**copy, CopySource=copy, MetadataDirective="REPLACE", Metadata={"b": "2"})
    current = writer.get_object(**copy)
    assert (current["Metadata"], current["Body"].read()) == ({"b": "2"}, b"x")
    assert writer.get_object_tagging(**copy)["TagSet"] == [{"Key": "t", "Value": "a b"}]
    with expect_error("InvalidRequest"):
        writer.copy_object(**copy, CopySource=copy)
    with expect_error("PreconditionFailed"):
        writer.copy_object(
            **copy, CopySource=source, CopySourceIfUnmodifiedSince=datetime.datetime(2000, 1, 1)
        )


@pytest.mark.parametrize(
    ("source", "expected"), [("a+b", b"a b"), ("a%20b", b"a b"), ("a%2Bb", b"a+b")]
)
def test_plus_in_a_copy_source_is_a_space(cluster, writer, bucket, source, expected):
    for key in ["a b", "a+b"]:
        writer.put_object(Bucket=bucket, Key=key, Body=key)
    headers = {"x-amz-copy-source": f"{bucket}/{source}"}
    assert send_raw_request(cluster, "PUT", f"/{bucket}/copy", headers=headers)[0] == 200
    assert read_object(writer, bucket, "copy") == expected


def encode_deletion(key_count):
    return b"<Delete>" + b"<Object><Key>photo</Key></Object>" * key_count + b"</Delete>"


@pytest.mark.parametrize(
    ("method", "path", "key_count", "headers", "code"),
    [
        ("PUT", "/" + "k" * 1025, 0, {}, "KeyTooLongError"),
        ("PUT", "/photo", 0, {"x-amz-meta-a": "v" * 2048}, "MetadataTooLarge"),
        ("PUT", "/photo", 0, {"x-amz-tagging": "a=1&a=2"}, "InvalidTag"),
        ("PUT", "/photo", 0, {"Content-Length": str(6 << 30)}, "EntityTooLarge"),
        ("PUT", "/photo", 0, {"If-None-Match": '"a", "b"'}, "NotImplemented"),
        ("PUT", "?website=", 0, {}, "NotImplemented"),
        ("DELETE", "/photo?versionId=7", 0, {}, "InvalidArgument"),
        ("POST", "?delete=", 1, {"x-amz-checksum-crc32": "AAAAAA=="}, "BadDigest"),
        ("POST", "?delete=", 1001, {}, "MalformedXML"),
        ("POST", "?delete=", 255_000, {}, "MaxMessageLengthExceeded"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_invalid_request_changes_nothing(
    cluster, writer, bucket, method, path, key_count, headers, code
):
    writer.put_object(Bucket=bucket, Key="photo", Body=b"photo")
    body = encode_deletion(key_count)
    _, error = send_raw_request(cluster, method, f"/{bucket}{path}", body, headers)
    assert f"<Code>{code}</Code>" in error.decode()
    assert read_object(writer, bucket, "photo") == b"photo"
