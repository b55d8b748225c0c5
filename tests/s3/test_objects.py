import hashlib
import random
import subprocess
import sys

import pytest
from botocore import UNSIGNED

from s3_clients import (
    create_client,
    create_environment,
    expect_error,
    read_object,
    send_raw_request,
)

CHUNK_LENGTH = 4 << 20


@pytest.mark.parametrize(
    "size", [0, 1, 4096, 200 << 10, CHUNK_LENGTH, CHUNK_LENGTH + 1, 5 * CHUNK_LENGTH]
)
def test_object_is_readable_through_another_gateway(writer, reader, bucket, size):
    body = random.Random(size).randbytes(size)
    response = writer.put_object(
        Bucket=bucket, Key="photo", Body=body, ContentType="image/jpeg", Metadata={"album": "7"}
    )
    assert response["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
    assert read_object(reader, bucket, "photo") == body
    head = reader.head_object(Bucket=bucket, Key="photo")
    assert (head["ContentLength"], head["ETag"]) == (size, response["ETag"])
    assert (head["ContentType"], head["Metadata"]) == ("image/jpeg", {"album": "7"})
    writer.delete_object(Bucket=bucket, Key="photo")
    with expect_error("NoSuchKey"):
        read_object(reader, bucket, "photo")


@pytest.mark.parametrize("size", [1000, 200 << 10, 2 * CHUNK_LENGTH + 5])
def test_ranges(writer, reader, bucket, size):
    body = random.Random(size).randbytes(size)
    writer.put_object(Bucket=bucket, Key="photo", Body=body)
    expected_bodies = {
        "0-0": body[:1],
        "7-": body[7:],
        "-9": body[-9:],
        f"{size // 3}-{size * 2 // 3}": body[size // 3 : size * 2 // 3 + 1],
        f"5-{2 * size}": body[5:],
    }
    for byte_range, expected in expected_bodies.items():
        assert read_object(reader, bucket, "photo", Range=f"bytes={byte_range}") == expected
    with expect_error("InvalidRange"):
        read_object(reader, bucket, "photo", Range=f"bytes={size}-")


def test_download_outlasts_the_deletion_of_its_object(writer, reader, bucket):
    body = random.Random(0).randbytes(12 * CHUNK_LENGTH)
    writer.put_object(Bucket=bucket, Key="video", Body=body)
    download = reader.get_object(Bucket=bucket, Key="video")["Body"]
    writer.delete_object(Bucket=bucket, Key="video")
    assert download.read() == body


@pytest.mark.parametrize("page_size", [1, 7, 1000])
def test_listing_is_complete_and_ordered(writer, reader, bucket, page_size):
    keys = [f"album-{number % 5}/{number}" for number in range(60)] + ["a b+%", "z", "é"]
    for key in keys:
        writer.put_object(Bucket=bucket, Key=key, Body=b"x")
    paginator = reader.get_paginator("list_objects_v2")
    arguments = {"Bucket": bucket, "PaginationConfig": {"PageSize": page_size}}
    flat = paginator.paginate(**arguments).build_full_result()
    assert [item["Key"] for item in flat["Contents"]] == sorted(keys, key=str.encode)
    grouped = paginator.paginate(Delimiter="/", **arguments).build_full_result()
    assert [item["Key"] for item in grouped["Contents"]] == ["a b+%", "z", "é"]
    assert grouped["CommonPrefixes"] == [{"Prefix": f"album-{number}/"} for number in range(5)]


def test_buckets_are_visible_through_another_gateway(reader, bucket):
    assert reader.head_bucket(Bucket=bucket)["BucketRegion"] == "us-east-1"
    assert bucket in [item["Name"] for item in reader.list_buckets()["Buckets"]]
    with expect_error("NoSuchBucket"):
        reader.put_object(Bucket="absent", Key="photo", Body=b"x")


def test_anonymous_request_is_refused(cluster, bucket):
    with expect_error("AccessDenied"):
        create_client(cluster, signature_version=UNSIGNED).list_objects_v2(Bucket=bucket)


@pytest.mark.parametrize("arguments", [{"ServerSideEncryption": "aws:kms"}, {"ACL": "public-read"}])
def test_unsupported_header_is_refused(writer, bucket, arguments):
    with expect_error("NotImplemented"):
        writer.put_object(Bucket=bucket, Key="photo", Body=b"x", **arguments)
    assert writer.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


@pytest.mark.parametrize(
    "header", ["Idempotency-Key", "amz-sdk-invocation-id", "aws-sdk-invocation-id"]
)
@pytest.mark.parametrize(("method", "body", "status"), [("PUT", b"old", 200), ("DELETE", b"", 204)])
def test_retry_after_a_newer_put_changes_nothing(
    cluster, writer, bucket, header, method, body, status
):
    path, headers = f"/{bucket}/photo", {header: "request-1"}
    assert send_raw_request(cluster, method, path, body, headers)[0] == status
    writer.put_object(Bucket=bucket, Key="photo", Body=b"new")
    assert send_raw_request(cluster, method, path, body, headers, gateway_index=1)[0] == status
    # An invocation ID is scoped by its operation, and Idempotency-Key is not.
    other_method = "PUT" if header == "Idempotency-Key" else method
    headers |= {"If-Match": "*"} if other_method == "DELETE" else {}
    reuse_status, error = send_raw_request(cluster, other_method, path, b"other", headers)
    assert (reuse_status, b"IdempotencyParameterMismatch" in error) == (400, True)
    assert read_object(writer, bucket, "photo") == b"new"


@pytest.mark.parametrize("size", [200 << 10, 20 << 20])
def test_aws_cli_round_trip(cluster, bucket, tmp_path, size):
    source, copy = tmp_path / "source.jpg", tmp_path / "copy.jpg"
    source.write_bytes(random.Random(0).randbytes(size))
    url = f"s3://{bucket}/photo.jpg"
    for index, paths in enumerate([(source, url), (url, f"{url}.copy"), (f"{url}.copy", copy)]):
        endpoint = cluster.manifest["endpoints"][index % 2]
        command = [sys.executable, "-m", "awscli", "--endpoint-url", endpoint, "s3", "cp", *paths]
        subprocess.run(command, env=create_environment(cluster), check=True)
    assert copy.read_bytes() == source.read_bytes()
