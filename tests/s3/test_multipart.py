import base64
import hashlib
import random
import zlib

import pytest

from s3_clients import expect_error, read_object

PARTS = [random.Random(size).randbytes(size) for size in (5 << 20, (5 << 20) + 1, 1000)]


def start_upload(client, bucket, key="video", **arguments):
    response = client.create_multipart_upload(Bucket=bucket, Key=key, **arguments)
    return {"Bucket": bucket, "Key": key, "UploadId": response["UploadId"]}


def upload_parts(client, upload, bodies, **arguments):
    responses = [
        client.upload_part(**upload, PartNumber=number, Body=body, **arguments)
        for number, body in enumerate(bodies, 1)
    ]
    return [
        {"PartNumber": number, "ETag": part["ETag"]} for number, part in enumerate(responses, 1)
    ]


def test_parts_become_one_object(writer, reader, bucket):
    upload = start_upload(writer, bucket, ContentType="video/mp4", Tagging="album=7")
    parts = upload_parts(writer, upload, PARTS)
    pages = reader.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Parts[].Size")) == list(map(len, PARTS))
    md5 = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in PARTS)).hexdigest()
    for client in (writer, reader):
        response = client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        assert response["ETag"] == f'"{md5}-3"'

    body = b"".join(PARTS)
    assert read_object(reader, bucket, "video") == body
    assert read_object(reader, bucket, "video", Range="bytes=-2000") == body[-2000:]
    second = reader.get_object(Bucket=bucket, Key="video", PartNumber=2)
    assert (second["PartsCount"], second["ContentType"], second["TagCount"]) == (3, "video/mp4", 1)
    assert second["Body"].read() == PARTS[1]
    with expect_error("NoSuchUpload"):
        writer.upload_part(**upload, PartNumber=1, Body=b"late")


def test_invalid_completion_leaves_the_upload_open(writer, bucket):
    upload = start_upload(writer, bucket)
    first, second = upload_parts(writer, upload, [b"first", b""])
    for parts, code in [
        ([first, second], "EntityTooSmall"),
        ([second, first], "InvalidPartOrder"),
        ([first | {"ETag": second["ETag"]}], "InvalidPart"),
        ([first | {"PartNumber": 3}], "InvalidPart"),
        ([], "MalformedXML"),
    ]:
        with expect_error(code):
            writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    with expect_error("InvalidArgument"):
        writer.upload_part(**upload, PartNumber=10_001, Body=b"x")
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": [second]})
    assert read_object(writer, bucket, "video") == b""


@pytest.mark.parametrize("checksum_type", ["COMPOSITE", "FULL_OBJECT"])
def test_part_checksums_are_combined(writer, reader, bucket, checksum_type):
    upload = start_upload(writer, bucket, ChecksumAlgorithm="CRC32", ChecksumType=checksum_type)
    with expect_error("InvalidRequest"):
        upload_parts(writer, upload, [b"x"], ChecksumAlgorithm="SHA1")
    parts = upload_parts(writer, upload, PARTS)
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    is_composite = checksum_type == "COMPOSITE"
    covered = b"".join(zlib.crc32(part).to_bytes(4) if is_composite else part for part in PARTS)
    expected = base64.b64encode(zlib.crc32(covered).to_bytes(4)).decode() + "-3" * is_composite
    attributes = reader.get_object_attributes(
        Bucket=bucket, Key="video", ObjectAttributes=["Checksum", "ObjectParts"]
    )
    assert attributes["Checksum"] == {"ChecksumCRC32": expected, "ChecksumType": checksum_type}
    assert [part["Size"] for part in attributes["ObjectParts"]["Parts"]] == list(map(len, PARTS))
    part = reader.head_object(Bucket=bucket, Key="video", PartNumber=1, ChecksumMode="ENABLED")
    assert base64.b64decode(part["ChecksumCRC32"]) == zlib.crc32(PARTS[0]).to_bytes(4)
    assert part["ChecksumType"] == checksum_type


def test_part_copy_takes_a_range(writer, reader, bucket):
    writer.put_object(Bucket=bucket, Key="source", Body=PARTS[1])
    upload = start_upload(writer, bucket)
    copy = upload | {"PartNumber": 1, "CopySource": f"{bucket}/source"}
    with expect_error("InvalidRange"):
        writer.upload_part_copy(**copy, CopySourceRange=f"bytes=0-{len(PARTS[1])}")
    result = writer.upload_part_copy(**copy, CopySourceRange="bytes=7-5000000")["CopyPartResult"]
    parts = [{"PartNumber": 1, "ETag": result["ETag"]}]
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_object(reader, bucket, "video") == PARTS[1][7:5000001]


def test_uploads_are_listed_by_key_and_age_until_aborted(writer, reader, bucket):
    uploads = [start_upload(writer, bucket, key) for key in ["a", "a", "a", "a/b", "b"]]
    writer.abort_multipart_upload(**uploads.pop(1))
    paginator = reader.get_paginator("list_multipart_uploads")
    pages = paginator.paginate(Bucket=bucket, PaginationConfig={"PageSize": 1})
    expected = sorted([upload["Key"], upload["UploadId"]] for upload in uploads)
    assert list(pages.search("Uploads[].[Key, UploadId]")) == expected
    grouped = reader.list_multipart_uploads(Bucket=bucket, Delimiter="/")
    assert grouped["CommonPrefixes"] == [{"Prefix": "a/"}]
