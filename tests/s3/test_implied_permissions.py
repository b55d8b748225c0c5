"""Conditions see effective values, and each option of a request needs its own permission."""

import pytest
from test_bucket_policies import create_key, create_statement, put_policy

from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    put_version,
    read_object,
    send_raw_request,
    send_unsigned_request,
    set_versioning,
)


def add_header(client, name, value):
    client.meta.events.register(
        "before-sign.s3.*", lambda request, **_: request.headers.add_header(name, value)
    )


@pytest.fixture
def partner(cluster, bucket):
    """A client without a grant on the bucket, and its principal."""
    key = create_key(cluster, "partner", "--read=another-bucket")
    client = create_client(cluster, key=key)
    client.principal = {"AWS": key["access_key"]}
    return client


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_presigned_upload_has_an_unsigned_payload(cluster, writer, bucket, signature_version):
    condition = {"StringEquals": {"s3:x-amz-content-sha256": "UNSIGNED-PAYLOAD"}}
    denial = create_statement("Deny", "*", "s3:PutObject", f"{bucket}/*", Condition=condition)
    put_policy(writer, bucket, denial)
    signer = create_client(cluster, signature_version=signature_version)
    url = signer.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "presigned"})
    empty_digest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
    for headers in {}, {"x-amz-content-sha256": empty_digest}:
        assert send_unsigned_request("PUT", url, headers=headers).status == 403
    form = signer.generate_presigned_post(bucket, "form")
    fields = form["fields"] | {"file": ("photo", b"photo")}
    assert send_unsigned_request("POST", form["url"], fields=fields).status == 403
    headers = {"X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
    headers["X-Amz-Decoded-Content-Length"] = "0"
    assert send_raw_request(cluster, "PUT", f"/{bucket}/stream", b"0\r\n\r\n", headers)[0] == 403
    writer.put_object(Bucket=bucket, Key="signed", Body=b"photo")
    assert list_keys(writer, bucket) == ["signed"]


def test_header_meets_a_condition_only_where_it_has_an_effect(writer, partner, bucket):
    writer.put_object(Bucket=bucket, Key="secret", Body=b"secret")
    condition = {"StringEquals": {"s3:x-amz-acl": "private"}}
    put_policy(
        writer,
        bucket,
        create_statement("Allow", partner.principal, "s3:*", f"{bucket}*", Condition=condition),
    )
    add_header(partner, "x-amz-acl", "private")
    partner.put_object(Bucket=bucket, Key="own", Tagging="a=b")
    upload_id = partner.create_multipart_upload(Bucket=bucket, Key="copy")["UploadId"]
    copy = {"Key": "copy", "CopySource": f"{bucket}/secret"}
    for operation, arguments in [
        (partner.get_object, {"Key": "secret"}),
        (partner.delete_object, {"Key": "secret"}),
        (partner.list_objects_v2, {}),
        (partner.delete_bucket_policy, {}),
        (partner.put_bucket_tagging, {"Tagging": {"TagSet": []}}),
        (partner.copy_object, copy),
        (partner.upload_part_copy, copy | {"UploadId": upload_id, "PartNumber": 1}),
    ]:
        with expect_error("AccessDenied"):
            operation(Bucket=bucket, **arguments)


def test_condition_sees_a_value_however_it_is_spelled(cluster, writer, bucket):
    def deny_value(action, key, value):
        condition = {"StringEquals": {key: value}}
        denial = create_statement("Deny", "*", action, f"{bucket}*", Condition=condition)
        put_policy(writer, bucket, denial)

    target = {"Bucket": bucket, "Key": "photo"}
    writer.put_object(**target)
    acl = writer.get_object_acl(**target)
    deny_value("s3:PutObject", "s3:x-amz-storage-class", "REDUCED_REDUNDANCY")
    with expect_error("AccessDenied"):
        writer.put_object(**target, StorageClass="reduced_redundancy")
    deny_value("s3:PutObject", "s3:x-amz-metadata-directive", "COPY")
    with expect_error("AccessDenied"):
        writer.copy_object(Bucket=bucket, Key="copy", CopySource=target)
    deny_value("s3:PutObjectAcl", "s3:x-amz-acl", "private")
    with expect_error("AccessDenied"):
        document = {"Owner": acl["Owner"], "Grants": acl["Grants"]}
        writer.put_object_acl(**target, AccessControlPolicy=document)
    deny_value("s3:ListBucket", "s3:prefix", "")
    with expect_error("AccessDenied"):
        list_keys(writer, bucket)
    assert list_keys(writer, bucket, Prefix="p") == ["photo"]


@pytest.mark.parametrize("action", ["s3:GetObjectTagging", "s3:PutObjectTagging"])
def test_copy_of_tags_needs_both_tagging_actions(writer, bucket, action):
    writer.put_object(Bucket=bucket, Key="tagged", Tagging="a=b")
    writer.put_object(Bucket=bucket, Key="untagged")
    put_policy(writer, bucket, create_statement("Deny", "*", action, f"{bucket}/*"))
    copy = {"Bucket": bucket, "Key": "copy"}
    with expect_error("AccessDenied"):
        writer.copy_object(**copy, CopySource=f"{bucket}/tagged")
    writer.copy_object(**copy, CopySource=f"{bucket}/untagged")
    writer.copy_object(**copy, CopySource=f"{bucket}/tagged", TaggingDirective="REPLACE")
    tag_count = writer.get_object(Bucket=bucket, Key="tagged").get("TagCount")
    assert tag_count == (None if action == "s3:GetObjectTagging" else 1)
    writer.delete_bucket_policy(Bucket=bucket)
    assert writer.get_object_tagging(**copy)["TagSet"] == []


def test_comparison_in_a_write_needs_read_permission(cluster, writer, bucket):
    target = {"Bucket": bucket, "Key": "photo"}
    etag = writer.put_object(**target, Body=b"photo")["ETag"]
    uploader = create_client(cluster, key=create_key(cluster, "uploader", f"--write={bucket}"))
    upload = target | {"UploadId": uploader.create_multipart_upload(**target)["UploadId"]}
    part = {"PartNumber": 1, "ETag": uploader.upload_part(**upload, PartNumber=1)["ETag"]}
    for operation, arguments in [
        (uploader.put_object, target | {"IfMatch": etag}),
        (uploader.put_object, target | {"IfNoneMatch": etag}),
        (uploader.delete_object, target | {"IfMatch": etag}),
        (uploader.delete_object, target | {"IfMatchSize": 5}),
        (
            uploader.complete_multipart_upload,
            upload | {"IfMatch": etag, "MultipartUpload": {"Parts": [part]}},
        ),
    ]:
        with expect_error("AccessDenied"):
            operation(**arguments)
    objects = [{"Key": "photo", "ETag": etag}]
    (error,) = uploader.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Errors"]
    assert error["Code"] == "AccessDenied"
    with expect_error("PreconditionFailed"):
        uploader.put_object(**target, IfNoneMatch="*")
    assert read_object(writer, bucket, "photo") == b"photo"
    uploader.delete_object(**target, IfMatch="*")


def test_denial_of_listing_hides_which_keys_are_absent(writer, bucket):
    set_versioning(writer, bucket, "Enabled")
    put_version(writer, bucket, "deleted")
    marker_id = writer.delete_object(Bucket=bucket, Key="deleted")["VersionId"]
    put_policy(writer, bucket, create_statement("Deny", "*", "s3:ListBucket", bucket))
    for source in {"Key": "absent"}, {"Key": "deleted"}, {"Key": "deleted", "VersionId": marker_id}:
        with expect_error("AccessDenied"):
            writer.get_object(Bucket=bucket, **source)
        with expect_error("AccessDenied"):
            writer.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket} | source)


def test_creation_of_an_existing_bucket_obeys_its_policy(writer, bucket):
    put_policy(writer, bucket, create_statement("Deny", "*", "s3:PutBucketTagging", bucket))
    with expect_error("AccessDenied"):
        configuration = {"Tags": [{"Key": "a", "Value": "b"}]}
        writer.create_bucket(Bucket=bucket, CreateBucketConfiguration=configuration)
    with expect_error("NoSuchTagSet"):
        writer.get_bucket_tagging(Bucket=bucket)


@pytest.mark.parametrize(
    "elements",
    [
        {"Principal": {"AWS": "groupstore"}},
        {"Principal": {"AWS": ["*", "arn:aws:iam::groupstore:user/misspelled"]}},
        {"Principal": None, "NotPrincipal": "*"},
        {"Action": ["s3:GetObject", "s3:ListBucket"]},
        {"Action": None, "NotAction": "s3:*"},
        {"Resource": "arn:aws:s3:::BUCKET"},
        {"Resource": "arn:aws:s3:::BUCKET/"},
        {"Resource": None, "NotResource": "arn:aws:s3:::BUCKET/*"},
        {"Condition": {"StringEquals": {"s3:x-amz-acl": "public-read"}}},
        {"Condition": {"StringLike": {"s3:prefix": "private/*"}}},
    ],
    ids=str,
)
def test_statement_that_can_match_nothing_is_refused(writer, bucket, elements):
    valid = create_statement("Deny", "*", "s3:GetObject", f"{bucket}/*")
    statement = {
        name: value.replace("BUCKET", bucket) if isinstance(value, str) else value
        for name, value in (valid | elements).items()
        if value is not None
    }
    with expect_error("MalformedPolicy"):
        put_policy(writer, bucket, valid, statement)
    put_policy(writer, bucket, valid)


def test_only_a_replicating_key_names_an_origin(cluster, writer, bucket):
    origin = "00000000000000aa:1700000000000"
    target = {"Bucket": bucket, "Key": "photo"}
    writer.put_object(**target, Body=b"local")
    key = create_key(cluster, "application", f"--read={bucket}", f"--write={bucket}")
    application = create_client(cluster, key=key)
    site = create_client(cluster, key=create_key(cluster, "site", f"--replicate={bucket}"))
    for client in application, site:
        add_header(client, "x-groupstore-origin", origin)
    for operation in application.put_object, application.delete_object:
        with expect_error("AccessDenied"):
            operation(**target)
    assert read_object(application, bucket, "photo") == b"local"
    site.put_object(**target, Body=b"replica")
    assert (
        site.head_object(**target)["ResponseMetadata"]["HTTPHeaders"]["x-groupstore-origin"]
        == origin
    )
    headers = {"x-groupstore-origin": "malformed"}
    assert send_raw_request(cluster, "PUT", f"/{bucket}/photo", headers=headers)[0] == 400
