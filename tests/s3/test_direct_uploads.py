"""What phones and browsers send: presigned URLs, forms and CORS requests."""

import base64
import contextlib
import datetime
import hashlib
from unittest import mock
from urllib.parse import quote, urlsplit

import pytest

from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    read_object,
    send_raw_request,
    send_unsigned_request,
)


@pytest.fixture(params=["s3", "s3v4"], scope="module")
def signer(cluster, request):
    return create_client(cluster, signature_version=request.param)


@contextlib.contextmanager
def sign_an_hour_ago():
    signing_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
    with (
        mock.patch("botocore.auth.get_current_datetime", return_value=signing_time),
        mock.patch("time.time", signing_time.timestamp),
    ):
        yield


def test_presigned_put_and_get(signer, bucket):
    target = {"Bucket": bucket, "Key": "a b+c"}
    url = signer.generate_presigned_url("put_object", target | {"Metadata": {"album": "7"}})
    headers = {"x-amz-meta-album": "7"}
    assert send_unsigned_request("PUT", url, body=b"photo", headers=headers).status == 200
    url = signer.generate_presigned_url("get_object", target | {"ResponseContentType": "image/png"})
    response = send_unsigned_request("GET", url, headers={"Range": "bytes=0-0,2-3"})
    assert (response.data, response.headers["Content-Type"]) == (b"photo", "image/png")
    assert response.headers["x-amz-meta-album"] == "7"
    with sign_an_hour_ago():
        expired_url = signer.generate_presigned_url("get_object", target, ExpiresIn=3000)
    assert send_unsigned_request("GET", expired_url).status == 403


def test_presigned_url_permits_nothing_unsigned(signer, reader, bucket):
    signer.put_object(Bucket=bucket, Key="private", Body=b"private")
    url = signer.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "photo"})
    headers = {"x-amz-copy-source": f"{bucket}/private"}
    assert send_unsigned_request("PUT", url, headers=headers).status == 403
    for parameter in (f"x-amz-copy-source={bucket}/private", "x-amz-meta-a=1", "Idempotency-Key=1"):
        assert send_unsigned_request("PUT", f"{url}&{parameter}").status in (400, 403)
    assert list_keys(reader, bucket) == ["private"]


def test_content_md5_in_the_query_is_verified(cluster, bucket):
    digest = quote(base64.b64encode(hashlib.md5(b"photo").digest()), safe="")
    path = f"/{bucket}/photo?Content-MD5={digest}"
    status, document = send_raw_request(cluster, "PUT", path, b"other")
    assert status == 400 and b"BadDigest" in document
    assert send_raw_request(cluster, "PUT", path, b"photo")[0] == 200


def test_presigned_part(signer, writer, bucket):
    upload = {"Bucket": bucket, "Key": "video"}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    url = signer.generate_presigned_url("upload_part", upload | {"PartNumber": 1})
    part = {"PartNumber": 1, "ETag": send_unsigned_request("PUT", url, body=b"x").headers["ETag"]}
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    assert read_object(writer, bucket, "video") == b"x"


@pytest.mark.parametrize(("lifetime_seconds", "status"), [(604_800, 200), (604_801, 403)])
def test_sigv4_url_lasts_at_most_a_week(cluster, bucket, lifetime_seconds, status):
    client = create_client(cluster, signature_version="s3v4")
    url = client.generate_presigned_url("list_objects_v2", {"Bucket": bucket}, lifetime_seconds)
    assert send_unsigned_request("GET", url).status == status


def test_old_sigv2_request_is_refused(cluster, bucket):
    client = create_client(cluster, signature_version="s3")
    client.put_object(Bucket=bucket, Key="photo")
    with (
        mock.patch("botocore.auth.formatdate", return_value="Sat, 01 Jan 2000 00:00:00 GMT"),
        expect_error("RequestTimeTooSkewed"),
    ):
        client.put_object(Bucket=bucket, Key="photo")


def post_form(form, body, **fields):
    fields = form["fields"] | fields | {"file": ("cat.jpg", body), "submit": "Upload"}
    return send_unsigned_request("POST", form["url"], fields=fields)


def test_form_must_meet_its_policy(signer, reader, bucket):
    fields = {"Content-Type": "image/jpeg", "success_action_status": "201"}
    conditions = [
        ["starts-with", "$Content-Type", "image/"],
        {"success_action_status": "201"},
        ["content-length-range", 2, 9],
    ]
    form = signer.generate_presigned_post(bucket, "album/${filename}", fields, conditions)
    signature_name = "signature" if "signature" in form["fields"] else "x-amz-signature"
    for body, changes, code in [
        (b"x", {}, "EntityTooSmall"),
        (b"0123456789", {}, "EntityTooLarge"),
        (b"photo", {"key": "other/cat.jpg"}, "AccessDenied"),
        (b"photo", {"Content-Type": "image/png, text/html"}, "AccessDenied"),
        (b"photo", {"x-amz-meta-extra": "1"}, "AccessDenied"),
        (b"photo", {signature_name: "abcd"}, "SignatureDoesNotMatch"),
        (b"photo", {"x-ignore-padding": "x" * 30_000}, "MaxPostPreDataLengthExceededError"),
    ]:
        assert f"<Code>{code}</Code>" in post_form(form, body, **changes).data.decode()
    expired_form = signer.generate_presigned_post(bucket, "late", ExpiresIn=-1)
    assert post_form(expired_form, b"photo").status == 403
    assert list_keys(reader, bucket) == []
    assert post_form(form, b"photo").status == 201
    stored = reader.get_object(Bucket=bucket, Key="album/cat.jpg")
    assert (stored["Body"].read(), stored["ContentType"]) == (b"photo", "image/jpeg")


def test_large_form_signed_an_hour_ago_is_accepted(signer, bucket):
    with sign_an_hour_ago():
        form = signer.generate_presigned_post(bucket, "video")
    body = bytes(range(256)) * 80_000
    assert post_form(form, body).status == 204
    assert read_object(signer, bucket, "video") == body


def test_cors_rules_decide_preflights_and_response_headers(writer, reader, bucket):
    url = writer.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "photo"})
    origin = {"Origin": "https://app.example.com"}

    def send_preflight(**changes):
        headers = origin | {"Access-Control-Request-Method": "PUT"} | changes
        return send_unsigned_request("OPTIONS", url, headers=headers).status

    assert send_preflight() == 403
    rules = [
        {
            "AllowedOrigins": ["https://*.example.com"],
            "AllowedMethods": ["PUT"],
            "ExposeHeaders": ["ETag"],
        }
    ]
    writer.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    assert reader.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules
    assert send_preflight() == 200
    assert send_preflight(Origin="https://example.org") == 403
    assert send_preflight(**{"Access-Control-Request-Method": "DELETE"}) == 403
    assert send_preflight(**{"Access-Control-Request-Headers": "x-custom"}) == 403
    headers = send_unsigned_request("PUT", url, body=b"photo", headers=origin).headers
    assert headers["Access-Control-Allow-Origin"] == origin["Origin"]
    assert headers["Access-Control-Expose-Headers"] == "ETag"


def test_virtual_host_names_the_bucket(cluster, signer, bucket):
    endpoint = cluster.manifest["endpoints"][0]
    client = create_client(
        cluster,
        endpoint=f"http://localhost:{urlsplit(endpoint).port}",
        signature_version=signer.meta.config.signature_version,
        s3={"addressing_style": "virtual"},
    )
    url = urlsplit(client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "a/b"}))
    headers = {"Host": url.netloc}
    send_unsigned_request("PUT", f"{endpoint}/a/b?{url.query}", body=b"photo", headers=headers)
    assert read_object(signer, bucket, "a/b") == b"photo"


def test_bucket_operations_in_the_path_style(signer, bucket):
    rules = [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]
    signer.create_bucket(Bucket=bucket)
    signer.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    assert signer.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules
    signer.put_object(Bucket=bucket, Key="photo")
    assert list_keys(signer, bucket) == ["photo"]
    url = signer.generate_presigned_url("head_bucket", {"Bucket": bucket})
    assert send_unsigned_request("HEAD", url).status == 200
    assert send_unsigned_request("HEAD", url.replace(bucket, "another")).status == 403
    signer.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "photo"}]})
    signer.delete_bucket(Bucket=bucket)


def test_repeated_parameter_does_not_select_another_operation(signer, bucket):
    signer.put_object(Bucket=bucket, Key="photo", Tagging="a=b")
    url = signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "photo"})
    assert send_unsigned_request("GET", f"{url}&tagging&tagging").status in (400, 403)


@pytest.mark.parametrize("name", ["Idempotency-Key", "amz-sdk-invocation-id"])
def test_unsigned_request_id_affects_only_its_own_url(cluster, signer, bucket, name):
    target, headers = {"Bucket": bucket, "Key": "avatar"}, {name: "remove-avatar"}
    url = signer.generate_presigned_url("put_object", target)
    assert send_unsigned_request("PUT", url, body=b"old", headers=headers).status == 200
    assert send_raw_request(cluster, "DELETE", f"/{bucket}/avatar", headers=headers)[0] == 204
    assert send_unsigned_request("PUT", url, body=b"old", headers=headers).status == 200
    assert list_keys(signer, bucket) == []
    other_url = signer.generate_presigned_url("put_object", target, ExpiresIn=100)
    assert send_unsigned_request("PUT", other_url, body=b"new", headers=headers).status == 200
    assert read_object(signer, bucket, "avatar") == b"new"


@pytest.mark.parametrize(
    "operation",
    ["list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads"],
)
def test_presigned_listing_reveals_only_its_prefix(signer, bucket, operation):
    url = signer.generate_presigned_url(operation, {"Bucket": bucket, "Prefix": "public"})
    is_prefix_signed = signer.meta.config.signature_version == "s3v4"
    assert send_unsigned_request("GET", url).status == (200 if is_prefix_signed else 403)
    for replacement in ("prefix=private", "x-removed"):
        changed_url = url.replace("prefix=public", replacement)
        assert send_unsigned_request("GET", changed_url).status == 403


def test_every_response_of_a_bucket_with_cors_rules_varies_by_origin(writer, bucket):
    writer.put_object(Bucket=bucket, Key="photo")
    url = writer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "photo"})
    assert "Vary" not in send_unsigned_request("GET", url).headers
    rules = [{"AllowedOrigins": ["https://example.com"], "AllowedMethods": ["GET"]}]
    writer.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    for headers in ({}, {"Origin": "https://example.org"}, {"If-None-Match": "*"}):
        assert "Origin" in send_unsigned_request("GET", url, headers=headers).headers["Vary"]


def test_form_expands_the_file_name_in_every_field(signer, bucket):
    fields = {"x-amz-meta-name": "${filename}", "Content-Disposition": "inline; ${filename}"}
    conditions = [{"x-amz-meta-name": "${filename}"}, {"Content-Disposition": "inline; cat.jpg"}]
    form = signer.generate_presigned_post(bucket, "a b/${filename}", fields, conditions)
    assert post_form(form, b"photo").headers["Location"] == f"{form['url']}/a%20b/cat.jpg"
    stored = signer.head_object(Bucket=bucket, Key="a b/cat.jpg")
    assert stored["Metadata"] == {"name": "cat.jpg"}
    assert stored["ContentDisposition"] == "inline; cat.jpg"


def test_signed_idempotency_key_of_a_form_outlives_its_signature(signer, bucket):
    field = {"Idempotency-Key": "upload-1"}
    for lifetime_seconds in (100, 200):
        form = signer.generate_presigned_post(bucket, "photo", field, [field], lifetime_seconds)
        assert post_form(form, b"old").status == 204
        assert read_object(signer, bucket, "photo") == (
            b"old" if lifetime_seconds == 100 else b"new"
        )
        signer.put_object(Bucket=bucket, Key="photo", Body=b"new")
