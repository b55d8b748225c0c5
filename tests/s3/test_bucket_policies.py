"""Bucket policies and public access blocks. The gateway that makes a change uses it at once."""

import json

import pytest

from local_cluster import wait_until
from s3_clients import create_client, expect_error, list_keys, read_object, send_unsigned_request


def create_key(cluster, name, *scope):
    result = cluster.run_admin("create-key", name, *scope, f"--cluster={cluster.manifest_file}")
    result.check_returncode()
    return json.loads(result.stdout)


def create_statement(effect, principal, action, resource, **elements):
    statement = {"Effect": effect, "Principal": principal, "Action": action}
    return statement | {"Resource": f"arn:aws:s3:::{resource}"} | elements


def put_policy(client, bucket, *statements):
    policy = json.dumps({"Version": "2012-10-17", "Statement": statements})
    client.put_bucket_policy(Bucket=bucket, Policy=policy)
    return policy


def get_anonymous_status(cluster, path, method="GET", gateway_index=0):
    url = f"{cluster.manifest['endpoints'][gateway_index]}/{path}"
    return send_unsigned_request(method, url).status


def test_new_bucket_blocks_public_access_until_that_is_removed(cluster, writer, reader, bucket):
    writer.put_object(Bucket=bucket, Key="photo")
    statement = create_statement("Allow", "*", "s3:GetObject", f"{bucket}/*")
    block = reader.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"]
    assert list(block.values()) == [True] * 4
    with expect_error("AccessDenied"):
        put_policy(writer, bucket, statement)
    writer.delete_public_access_block(Bucket=bucket)
    with expect_error("NoSuchPublicAccessBlockConfiguration"):
        reader.get_public_access_block(Bucket=bucket)
    policy = put_policy(writer, bucket, statement)
    assert reader.get_bucket_policy(Bucket=bucket)["Policy"] == policy
    assert reader.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"] == {"IsPublic": True}
    assert get_anonymous_status(cluster, f"{bucket}/photo", gateway_index=1) == 200
    restriction = {"RestrictPublicBuckets": True}
    writer.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration=restriction)
    assert get_anonymous_status(cluster, f"{bucket}/photo") == 403
    wait_until(lambda: get_anonymous_status(cluster, f"{bucket}/photo", gateway_index=1) == 403, 5)


def test_cdn_reads_and_lists_only_one_prefix(cluster, writer, bucket):
    for key in ("public/a", "private/a"):
        writer.put_object(Bucket=bucket, Key=key)
    writer.delete_public_access_block(Bucket=bucket)
    condition = {"StringLike": {"s3:prefix": "public/*"}}
    put_policy(
        writer,
        bucket,
        create_statement("Allow", "*", "s3:GetObject", f"{bucket}/public/*"),
        create_statement("Allow", {"AWS": "*"}, "s3:ListBucket", bucket, Condition=condition),
    )
    for method, path, expected in [
        ("GET", "/public/a", 200),
        ("HEAD", "/public/a", 200),
        ("GET", "?prefix=public/", 200),
        ("GET", "/public/absent", 403),
        ("GET", "/private/a", 403),
        ("GET", "/private/a?prefix=public/", 403),
        ("GET", "/public/a?tagging", 403),
        ("GET", "/public/a?response-content-type=text/html", 400),
        ("GET", "", 403),
        ("GET", "?prefix=public/&prefix=private/", 403),
        ("GET", "?versions&prefix=public/", 403),
        ("PUT", "/public/b", 403),
        ("DELETE", "/public/a", 403),
        ("POST", "?delete", 403),
    ]:
        assert get_anonymous_status(cluster, bucket + path, method) == expected, (method, path)
    writer.delete_bucket_policy(Bucket=bucket)
    assert get_anonymous_status(cluster, f"{bucket}/public/a") == 403


def test_denial_overrides_a_grant_and_follows_a_rotated_key(cluster, writer, bucket):
    key = create_key(cluster, bucket, f"--write={bucket}")
    principal = {"AWS": f"arn:aws:iam::groupstore:user/{bucket}"}
    put_policy(writer, bucket, create_statement("Deny", principal, "s3:Delete*", f"{bucket}/a*"))
    rotation = cluster.run_admin(
        "rotate-key", key["access_key"], f"--cluster={cluster.manifest_file}"
    )
    client = create_client(cluster, key=json.loads(rotation.stdout))
    for name in "ab":
        client.put_object(Bucket=bucket, Key=name)
    with expect_error("AccessDenied"):
        client.delete_object(Bucket=bucket, Key="a")
    client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "a"}, {"Key": "b"}]})
    assert list_keys(writer, bucket) == ["a"]
    writer.delete_object(Bucket=bucket, Key="a")


def test_policy_permits_a_key_without_a_grant(cluster, writer, bucket):
    key = create_key(cluster, "partner", "--read=another-bucket")
    client, principal = create_client(cluster, key=key), {"AWS": key["access_key"]}
    writer.put_object(Bucket=bucket, Key="private", Body=b"private")
    actions = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"]
    put_policy(writer, bucket, create_statement("Allow", principal, actions, f"{bucket}/shared/*"))
    client.put_object(Bucket=bucket, Key="shared/a", Body=b"photo")
    client.copy_object(Bucket=bucket, Key="shared/b", CopySource=f"{bucket}/shared/a")
    assert read_object(client, bucket, "shared/b") == b"photo"
    with expect_error("AccessDenied"):
        client.copy_object(Bucket=bucket, Key="shared/c", CopySource=f"{bucket}/private")
    with expect_error("AccessDenied"):
        client.put_object(Bucket=bucket, Key="shared/c", Tagging="a=b")
    client.delete_objects(
        Bucket=bucket, Delete={"Objects": [{"Key": "private"}, {"Key": "shared/a"}]}
    )
    assert list_keys(writer, bucket) == ["private", "shared/b"]


@pytest.mark.parametrize(
    ("condition", "is_met"),
    [
        ({"IpAddress": {"aws:SourceIp": "127.0.0.0/8"}}, True),
        ({"NotIpAddress": {"aws:SourceIp": ["192.0.2.0/24", "127.0.0.1"]}}, False),
        ({"Bool": {"aws:SecureTransport": "false"}}, True),
        ({"Bool": {"aws:SecureTransport": True}}, False),
    ],
)
def test_denial_applies_to_an_administrator_who_can_remove_it(writer, bucket, condition, is_met):
    resources = [f"arn:aws:s3:::{bucket}", f"arn:aws:s3:::{bucket}/*"]
    statement = create_statement("Deny", "*", "s3:*", bucket, Condition=condition)
    put_policy(writer, bucket, statement | {"Resource": resources})
    url = writer.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "photo"})
    assert send_unsigned_request("PUT", url).status == (403 if is_met else 200)
    writer.delete_bucket_policy(Bucket=bucket)
    assert send_unsigned_request("PUT", url).status == 200


def test_cached_policy_of_a_deleted_bucket_opens_nothing_in_its_successor(cluster, writer, bucket):
    for _ in range(5):
        writer.delete_public_access_block(Bucket=bucket)
        put_policy(writer, bucket, create_statement("Allow", "*", "s3:*", f"{bucket}*"))
        wait_until(lambda: get_anonymous_status(cluster, bucket, gateway_index=1) == 200)
        writer.delete_bucket(Bucket=bucket)
        writer.create_bucket(Bucket=bucket)
        writer.put_object(Bucket=bucket, Key="photo")
        assert get_anonymous_status(cluster, f"{bucket}/photo", gateway_index=1) == 403
        writer.delete_object(Bucket=bucket, Key="photo")


def test_absence_of_a_key_is_shown_only_to_those_who_may_list(cluster, writer, bucket):
    key = create_key(cluster, "prober", f"--read={bucket}/own/")
    client, principal = create_client(cluster, key=key), {"AWS": key["access_key"]}
    reading = create_statement("Allow", principal, "s3:GetObject", f"{bucket}/*")
    listing = create_statement("Allow", principal, "s3:ListBucket", bucket)
    for statements, code in [([reading], "AccessDenied"), ([reading, listing], "NoSuchKey")]:
        put_policy(writer, bucket, *statements)
        with expect_error(code):
            client.get_object(Bucket=bucket, Key="absent")


def test_required_header_is_checked_when_an_upload_is_created(writer, bucket):
    condition = {"StringNotEquals": {"s3:x-amz-server-side-encryption": "AES256"}}
    statement = create_statement("Deny", "*", "s3:PutObject", f"{bucket}/*", Condition=condition)
    put_policy(writer, bucket, statement)
    upload = {"Bucket": bucket, "Key": "video"}
    for operation in (writer.put_object, writer.create_multipart_upload):
        with expect_error("AccessDenied"):
            operation(**upload)
    created = writer.create_multipart_upload(**upload, ServerSideEncryption="AES256")
    upload["UploadId"] = created["UploadId"]
    part = {"PartNumber": 1, "ETag": writer.upload_part(**upload, PartNumber=1)["ETag"]}
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
