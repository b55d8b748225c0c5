"""Host names, dates, stored headers and other parts of a request's head."""

import re

import pytest

from local_cluster import LocalCluster
from s3_clients import create_client, list_keys, send_raw_request, send_unsigned_request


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
