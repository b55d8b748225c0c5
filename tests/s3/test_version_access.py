"""A permission on objects neither destroys nor exposes their other versions."""

import pytest
from test_bucket_policies import create_key, create_statement, get_anonymous_status, put_policy

from s3_clients import (
    create_client,
    expect_error,
    list_versions,
    put_version,
    read_object,
    set_versioning,
)


def test_write_key_deletes_a_version_only_if_the_policy_allows_it(cluster, writer, bucket):
    key = create_key(cluster, "uploader", f"--write={bucket}")
    # Its gateway has cached the bucket from before versioning was enabled.
    uploader = create_client(cluster, gateway_index=1, key=key)
    uploader.put_object(Bucket=bucket, Key="photo")
    set_versioning(writer, bucket, "Enabled")
    with expect_error("AccessDenied"):
        uploader.delete_object(Bucket=bucket, Key="photo", VersionId="null")
    targets = [
        {"Key": name, "VersionId": put_version(uploader, bucket, name)} for name in ("a/1", "b/1")
    ]
    assert uploader.delete_object(Bucket=bucket, Key="a/1")["DeleteMarker"]
    result = uploader.delete_objects(Bucket=bucket, Delete={"Objects": targets})
    assert [error["Code"] for error in result["Errors"]] == ["AccessDenied"] * 2
    assert len(list_versions(writer, bucket)) == 3

    principal = {"AWS": key["access_key"]}
    statement = create_statement("Allow", principal, "s3:DeleteObjectVersion", f"{bucket}/a/*")
    put_policy(writer, bucket, statement)
    uploader = create_client(cluster, key=key)
    result = uploader.delete_objects(Bucket=bucket, Delete={"Objects": targets})
    assert (result["Deleted"], len(result["Errors"])) == (targets[:1], 1)


def test_null_names_the_object_of_an_unversioned_bucket(cluster, writer, bucket):
    uploader = create_client(cluster, key=create_key(cluster, "uploader", f"--write={bucket}"))
    uploader.put_object(Bucket=bucket, Key="photo")
    uploader.delete_object(Bucket=bucket, Key="photo", VersionId="null")
    assert list_versions(writer, bucket) == []


def test_public_prefix_exposes_only_current_versions(cluster, writer, bucket):
    writer.put_object(Bucket=bucket, Key="photo", Body=b"private")
    set_versioning(writer, bucket, "Enabled")
    old_id = put_version(writer, bucket, "photo", b"private")
    put_version(writer, bucket, "photo", b"public")
    writer.delete_public_access_block(Bucket=bucket)
    readable = create_statement("Allow", "*", "s3:GetObject", f"{bucket}/*")
    put_policy(writer, bucket, readable, create_statement("Allow", "*", "s3:ListBucket", bucket))
    assert get_anonymous_status(cluster, f"{bucket}/photo") == 200
    for target in f"/photo?versionId={old_id}", "/photo?versionId=null", "?versions":
        assert get_anonymous_status(cluster, bucket + target) == 403
    copier = create_client(cluster, key=create_key(cluster, "copier", f"--write={bucket}/copies/"))
    copy, source = {"Bucket": bucket, "Key": "copies/1"}, {"Bucket": bucket, "Key": "photo"}
    copier.copy_object(**copy, CopySource=source)
    with expect_error("AccessDenied"):
        copier.copy_object(**copy, CopySource=source | {"VersionId": old_id})

    put_policy(writer, bucket, readable | {"Action": ["s3:GetObject", "s3:GetObjectVersion"]})
    assert get_anonymous_status(cluster, f"{bucket}/photo?versionId={old_id}") == 200
    marker_id = writer.delete_object(**source)["VersionId"]
    for target in "/photo", f"/photo?versionId={marker_id}":
        assert get_anonymous_status(cluster, bucket + target) == 403


@pytest.mark.parametrize("action", ["s3:GetObject", "s3:GetObjectVersion"])
def test_deny_of_either_action_refuses_a_version(cluster, writer, bucket, action):
    set_versioning(writer, bucket, "Enabled")
    version_id = put_version(writer, bucket, "photo", b"old")
    client = create_client(cluster, key=create_key(cluster, "reader", f"--read={bucket}"))
    assert read_object(client, bucket, "photo", VersionId=version_id) == b"old"
    with expect_error("AccessDenied"):
        set_versioning(client, bucket, "Suspended")
    put_policy(writer, bucket, create_statement("Deny", "*", action, f"{bucket}/*"))
    with expect_error("AccessDenied"):
        read_object(client, bucket, "photo", VersionId=version_id)
