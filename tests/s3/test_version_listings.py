"""Listings of versions that change meanwhile, and responses that name the null version."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from s3_clients import put_version, set_versioning


@pytest.mark.parametrize("change", ["delete", "replace"])
@pytest.mark.parametrize("older_count", [0, 2])
def test_pages_repeat_no_version_after_their_null_marker_changes(
    writer, bucket, change, older_count
):
    def put_versions(count):
        set_versioning(writer, bucket, "Enabled")
        return [put_version(writer, bucket, "photo") for _ in range(count)][::-1]

    photo, older_ids = {"Bucket": bucket, "Key": "photo"}, []
    if older_count:
        older_ids = put_versions(older_count)
        set_versioning(writer, bucket, "Suspended")
    writer.put_object(**photo)
    expected_ids = [*put_versions(2), "null", *older_ids, put_version(writer, bucket, "video")]
    set_versioning(writer, bucket, "Suspended")
    listed_ids = []
    paginator = writer.get_paginator("list_object_versions")
    for page in paginator.paginate(Bucket=bucket, PaginationConfig={"PageSize": 3}):
        listed_ids += [version["VersionId"] for version in page["Versions"]]
        if change == "delete":
            writer.delete_object(**photo, VersionId="null")
        else:
            writer.put_object(**photo)
    assert listed_ids == expected_ids


def test_marker_of_an_absent_null_version_repeats_nothing(writer, bucket):
    writer.put_object(Bucket=bucket, Key="photo")
    set_versioning(writer, bucket, "Enabled")
    put_version(writer, bucket, "photo")
    video_id = put_version(writer, bucket, "video")
    writer.delete_object(Bucket=bucket, Key="photo", VersionId="null")
    page = writer.list_object_versions(Bucket=bucket, KeyMarker="photo", VersionIdMarker="null")
    assert [version["VersionId"] for version in page["Versions"]] == [video_id]


def test_page_shows_each_key_at_one_moment(writer, reader, bucket):
    """A suspended PUT moves the null version from the end of a page to its start in one step."""
    keys, version_count = [f"{index:03}" for index in range(100)], 12

    def put_object(key):
        writer.put_object(Bucket=bucket, Key=key)

    def list_version_ids(key):
        # The key exceeds one shard's share of this page, so the listing needs several rounds.
        page = reader.list_object_versions(Bucket=bucket, Prefix=key, MaxKeys=version_count)
        return [version["VersionId"] for version in page["Versions"]]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put_object, keys))
        set_versioning(writer, bucket, "Enabled")
        list(pool.map(put_object, keys * (version_count - 1)))
        set_versioning(writer, bucket, "Suspended")
        for key in keys:
            put = pool.submit(put_object, key)
            for version_ids in pool.map(list_version_ids, [key] * 7):
                assert (len(version_ids), version_ids.count("null")) == (version_count, 1)
            put.result()


@pytest.mark.parametrize("status", ["Enabled", "Suspended"])
def test_object_from_before_versioning_is_reported_as_null(writer, reader, bucket, status):
    photo = {"Bucket": bucket, "Key": "photo"}
    writer.put_object(**photo)
    assert "VersionId" not in reader.head_object(**photo)
    assert "VersionId" not in reader.delete_object_tagging(**photo)
    set_versioning(writer, bucket, status)
    for target in photo, photo | {"VersionId": "null"}:
        for response in [
            reader.head_object(**target),
            reader.get_object(**target),
            reader.get_object_attributes(**target, ObjectAttributes=["ETag"]),
            reader.put_object_tagging(**target, Tagging={"TagSet": []}),
            reader.get_object_tagging(**target),
            reader.delete_object_tagging(**target),
            reader.put_object_acl(**target, ACL="private"),
            reader.get_object_acl(**target),
        ]:
            assert response["ResponseMetadata"]["HTTPHeaders"].get("x-amz-version-id") == "null"
        copied = reader.copy_object(Bucket=bucket, Key="copy", CopySource=target)
        assert copied["CopySourceVersionId"] == "null"
    assert reader.delete_object(**photo, VersionId="null")["VersionId"] == "null"
