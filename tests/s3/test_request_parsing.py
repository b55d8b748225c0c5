"""Host names, dates, stored headers and other parts of a request's head."""

import re

import pytest
from botocore.exceptions import ClientError

from local_cluster import LocalCluster
from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    read_object,
    send_raw_request,
    send_unsigned_request,
)


def test_host_names_match_by_whole_labels_in_any_case(tmp_path):
    arguments = "--gateway-args=--s3-domain example.test --s3-domain S3.example.test"
    with LocalCluster(tmp_path, "--shards=1", arguments) as cluster:
        client = create_client(cluster)
        for name in ("logs", "photos-s3"):
            client.create_bucket(Bucket=name)
        for key, host in [
            ("a", "photos-s3.example.test"),
            ("b", "Photos-S3.EXAMPLE.test:9000"),
            ("c", "photos-s3.s3.example.test."),
            ("d", "s3.example.test"),
            ("e", "photos-s3.notexample.test"),
        ]:
            assert send_raw_request(cluster, "PUT", f"/logs/{key}", b"", {"Host": host})[0] == 200
        assert list_keys(client, "photos-s3") == ["logs/a", "logs/b", "logs/c"]
        assert list_keys(client, "logs") == ["d", "e"]


@pytest.mark.parametrize(
    "date",
    [
        "Tue, 09 Aug 2022 01:01:01 GMT",
        "Tue, 9 Aug 2022 01:01:01 GMT",
        "Tuesday, 09-Aug-22 01:01:01 GMT",
        "Tue Aug  9 01:01:01 2022",
        "Tue, 09 Aug 2022 01:01:01 UTC",
        "Tue, 09 Aug 2022 01:01:01 +0000",
        "2022-08-09T01:01:01Z",
        "Mon, 01 Jan 1900 00:00:00 GMT",
    ],
)
def test_conditions_accept_every_date_format(cluster, writer, bucket, date):
    writer.put_object(Bucket=bucket, Key="photo")
    headers = {"If-Unmodified-Since": date}
    assert send_raw_request(cluster, "GET", f"/{bucket}/photo", headers=headers)[0] == 412


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Content-Disposition", 'attachment; filename="café.jpg"'),
        ("Expires", "0"),
        ("Content-Type", "not a type"),
        ("x-amz-meta-name", "=?UTF-8?B?w6k=?="),
        ("x-amz-meta-name", "=?="),
    ],
)
def test_every_upload_method_stores_headers_as_opaque_bytes(cluster, writer, bucket, name, value):
    def send_request(method, path, headers):
        status, body = send_raw_request(cluster, method, f"/{bucket}/{path}", headers=headers)
        assert status == 200, body
        return body.decode()

    send_request("PUT", "put", {name: value})
    source = {"x-amz-copy-source": f"{bucket}/put", "x-amz-metadata-directive": "REPLACE"}
    send_request("PUT", "copy", source | {name: value})
    upload_id = re.search(r"<UploadId>(\w+)", send_request("POST", "parts?uploads", {name: value}))
    upload = {"Bucket": bucket, "Key": "parts", "UploadId": upload_id[1]}
    part = {"PartNumber": 1, "ETag": writer.upload_part(**upload, PartNumber=1)["ETag"]}
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    for key in ("put", "copy", "parts"):
        url = writer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
        assert send_unsigned_request("GET", url).headers[name].encode("latin-1") == value.encode()


@pytest.mark.parametrize("operation", ["", "&list-type=2", "&versions", "&uploads"])
def test_listings_encode_their_prefix(cluster, bucket, operation):
    path = f"/{bucket}?encoding-type=url&prefix=a%2Bb%2F{operation}"
    assert b"<Prefix>a%2Bb/</Prefix>" in send_raw_request(cluster, "GET", path)[1]


@pytest.mark.parametrize(
    ("method", "path", "headers"),
    [
        ("PUT", "photo", {"Content-Range": "bytes 0-0/5"}),
        ("PUT", "photo", {"x-amz-if-match-size": "1"}),
        ("PUT", "photo", {"x-amz-trailer": "x-amz-meta-a"}),
        ("PUT", "photo", {"x-amz-decoded-content-length": "1"}),
        ("PUT", "photo?x-amz-tagging=a%3D%25FF", {}),
        ("PUT", "photo?x-amz-storage-class=GLACIER", {}),
        ("PUT", "photo?acl", {"If-Match": '"other"'}),
        ("DELETE", "photo?tagging", {"If-Match": '"other"'}),
        ("DELETE", "photo?versionid=7", {}),
        ("DELETE", "photo?versionId=null&versionId=7", {}),
        ("POST", "photo?uploads", {"If-None-Match": '"a", "b"'}),
        ("PUT", "photo?uploadId=0&partNumber=1", {"If-None-Match": "*"}),
        ("PUT", "photo", {"x-amz-copy-source": "{}/other", "x-amz-copy-source-range": "bytes=0-1"}),
    ],
    ids=str,
)
def test_option_that_would_be_ignored_is_refused(cluster, writer, bucket, method, path, headers):
    for key in ("photo", "other"):
        writer.put_object(Bucket=bucket, Key=key, Body=key, Tagging="a=b")
    headers = {name: value.format(bucket) for name, value in headers.items()}
    assert send_raw_request(cluster, method, f"/{bucket}/{path}", b"", headers)[0] in (400, 501)
    current = writer.get_object(Bucket=bucket, Key="photo")
    assert (current["Body"].read(), current["TagCount"]) == (b"photo", 1)


@pytest.mark.parametrize(
    "headers", [{"x-amz-storage-class": "REDUCED_REDUNDANCY"}, {"x-amz-acl": ""}], ids=str
)
def test_harmless_option_is_accepted(cluster, reader, bucket, headers):
    assert send_raw_request(cluster, "PUT", f"/{bucket}/photo", b"photo", headers)[0] == 200
    assert reader.list_objects_v2(Bucket=bucket)["Contents"][0]["StorageClass"] == "STANDARD"


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_repeated_parameter_is_signed(cluster, writer, bucket, signature_version):
    def append_parameters(request, **_):
        request.url += "?size=2&size=1&size=2"

    writer.put_object(Bucket=bucket, Key="photo", Body=b"photo")
    client = create_client(cluster, signature_version=signature_version)
    client.meta.events.register("before-sign.s3.GetObject", append_parameters)
    assert read_object(client, bucket, "photo") == b"photo"


def test_repeated_parameter_may_be_signed_in_its_own_order(cluster, bucket, monkeypatch):
    query = "size=2&size=1"
    monkeypatch.setattr("botocore.auth.SigV4Auth.canonical_query_string", lambda *_: query)
    assert send_raw_request(cluster, "GET", f"/{bucket}?{query}")[0] == 200


def test_absent_key_meets_a_size_condition_of_a_deletion(writer, bucket):
    target = {"Bucket": bucket, "Key": "photo"}
    writer.delete_object(**target, IfMatchSize=1)
    objects = [{"Key": "photo", "Size": 1}]
    assert "Errors" not in writer.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    writer.put_object(**target, Body=b"photo")
    with expect_error("PreconditionFailed"):
        writer.delete_object(**target, IfMatchSize=1)


def test_unsupported_feature_is_named(writer, bucket):
    with pytest.raises(ClientError, match="Object Lock is not supported"):
        writer.get_object_lock_configuration(Bucket=bucket)


def test_completion_must_name_the_checksum_type_of_its_upload(writer, bucket):
    upload = {"Bucket": bucket, "Key": "video"}
    created = writer.create_multipart_upload(**upload, ChecksumAlgorithm="CRC32")
    upload["UploadId"] = created["UploadId"]
    parts = {
        "Parts": [{"PartNumber": 1, "ETag": writer.upload_part(**upload, PartNumber=1)["ETag"]}]
    }
    with expect_error("BadDigest"):
        writer.complete_multipart_upload(
            **upload, MultipartUpload=parts, ChecksumType="FULL_OBJECT"
        )
    writer.complete_multipart_upload(**upload, MultipartUpload=parts, ChecksumType="COMPOSITE")
