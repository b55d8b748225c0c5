import base64
import zlib

import pytest

from s3_clients import read_object, send_raw_request

BODY = b"0123456789"
CHUNKED_HEADERS = {
    "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
    "Content-Encoding": "aws-chunked",
    "x-amz-decoded-content-length": "10",
    "x-amz-trailer": "x-amz-checksum-crc32",
}


def encode_zero_digest(length):
    return base64.b64encode(bytes(length)).decode()


def encode_chunked(crc):
    return b"a\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (
        BODY,
        base64.b64encode(crc.to_bytes(4)),
    )


@pytest.mark.parametrize(
    ("body", "headers", "code"),
    [
        (BODY, {"Content-MD5": encode_zero_digest(16)}, "BadDigest"),
        (BODY, {"Content-MD5": "invalid"}, "InvalidDigest"),
        (BODY, {"x-amz-checksum-crc32": encode_zero_digest(4)}, "BadDigest"),
        (BODY, {"x-amz-checksum-crc32c": encode_zero_digest(4)}, "BadDigest"),
        (BODY, {"x-amz-checksum-crc64nvme": encode_zero_digest(8)}, "BadDigest"),
        (BODY, {"x-amz-checksum-sha1": encode_zero_digest(20)}, "BadDigest"),
        (BODY, {"x-amz-checksum-sha256": encode_zero_digest(32)}, "BadDigest"),
        (BODY, {"X-Amz-Content-SHA256": "0" * 64}, "XAmzContentSHA256Mismatch"),
        (BODY, {"Content-Length": "11"}, "IncompleteBody"),
        (encode_chunked(0), CHUNKED_HEADERS, "BadDigest"),
        (b"a\r\n0123456789\r\n", CHUNKED_HEADERS, "IncompleteBody"),
        (b"5\r\n01234\r\n0\r\n\r\n", CHUNKED_HEADERS, "IncompleteBody"),
    ],
)
def test_invalid_body_stores_nothing(cluster, reader, bucket, body, headers, code):
    status, error = send_raw_request(cluster, "PUT", f"/{bucket}/photo", body, headers)
    assert status == 400
    assert f"<Code>{code}</Code>" in error.decode()
    assert reader.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_chunked_body_is_stored_without_its_framing(cluster, reader, bucket):
    body = encode_chunked(zlib.crc32(BODY))
    assert send_raw_request(cluster, "PUT", f"/{bucket}/photo", body, CHUNKED_HEADERS)[0] == 200
    assert read_object(reader, bucket, "photo") == BODY
    assert "ContentEncoding" not in reader.head_object(Bucket=bucket, Key="photo")
