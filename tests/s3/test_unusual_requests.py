"""Requests that are served as they were sent, or refused."""

import json

import pytest

from s3_clients import expect_error, list_keys, read_object, send_raw_request


def test_copy_with_a_checksum_value_is_refused(cluster, writer, bucket):
    writer.put_object(Bucket=bucket, Key="source", Body=b"photo")
    for checksum, expected_status, expected_keys in [
        ("AQIDBA==", 400, ["source"]),
        ("AAAAAA==", 200, ["copy", "source"]),
    ]:
        headers = {"x-amz-copy-source": f"{bucket}/source", "x-amz-checksum-crc32": checksum}
        status, _ = send_raw_request(cluster, "PUT", f"/{bucket}/copy", headers=headers)
        assert (status, list_keys(writer, bucket)) == (expected_status, expected_keys)


@pytest.mark.parametrize("key", ["a\u0001", "a\uffff"])
def test_multipart_upload_of_a_key_that_xml_cannot_hold(writer, bucket, key):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    writer.upload_part(**upload, PartNumber=1, Body=b"part")
    parts = [{"PartNumber": 1, "ETag": writer.list_parts(**upload)["Parts"][0]["ETag"]}]
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_object(writer, bucket, key) == b"part"


@pytest.mark.parametrize(
    ("key", "values"),
    [
        ("aws:SourceIp", {"IpAddress": "10.1.0.0/16", "NotIpAddress": "10.0.0.0/8"}),
        ("s3:prefix", {"Null": "false", "StringEquals": ""}),
        ("aws:SourceIp", {"IpAddress": "10.0.0.0/8", "StringLike": "192.168.*"}),
        ("s3:prefix", {"StringLike": "photos/*", "StringLikeIfExists": "videos/*"}),
        ("aws:Referer", {"StringEqualsIgnoreCase": "photos", "StringLike": "videos*"}),
    ],
)
def test_policy_with_contradictory_conditions_is_refused(writer, bucket, key, values):
    statement = {
        "Effect": "Deny",
        "Principal": "*",
        "Action": "s3:ListBucket",
        "Resource": f"arn:aws:s3:::{bucket}",
        "Condition": {operator: {key: value} for operator, value in values.items()},
    }
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    with expect_error("MalformedPolicy"):
        writer.put_bucket_policy(Bucket=bucket, Policy=policy)
