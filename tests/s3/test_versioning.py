"""Versions and delete markers. `reader` uses another gateway than `writer`."""

import json
import random
import subprocess
import sys

import pytest
from botocore.exceptions import ClientError

from local_cluster import LocalCluster, wait_until
from s3_clients import (
    create_client,
    create_environment,
    expect_error,
    list_keys,
    list_versions,
    put_version,
    read_object,
    send_raw_request,
    set_versioning,
)

ABSENT_VERSION_ID = "0" * 31 + "1"


@pytest.fixture
def photo(writer, bucket):
    set_versioning(writer, bucket, "Enabled")
    return {"Bucket": bucket, "Key": "photo"}


def get_failure(operation, **arguments):
    with pytest.raises(ClientError) as raised:
        operation(**arguments)
    return raised.value.response["ResponseMetadata"]


def test_state_is_reported_and_obeyed_by_every_gateway_at_once(writer, reader, bucket):
    assert "VersionId" not in reader.put_object(Bucket=bucket, Key="photo", Body=b"null")
    assert "VersionId" not in reader.head_object(Bucket=bucket, Key="photo")
    assert "Status" not in reader.get_bucket_versioning(Bucket=bucket)
    set_versioning(writer, bucket, "Enabled")
    version_id = put_version(reader, bucket, "photo", b"new")
    assert list_versions(reader, bucket) == [("photo", version_id), ("photo", "null")]
    assert read_object(reader, bucket, "photo", VersionId="null") == b"null"
    assert reader.get_bucket_versioning(Bucket=bucket)["Status"] == "Enabled"
    with expect_error("MalformedXML"):
        set_versioning(writer, bucket, "Disabled")
    with expect_error("NotImplemented"):
        configuration = {"Status": "Enabled", "MFADelete": "Enabled"}
        writer.put_bucket_versioning(Bucket=bucket, VersioningConfiguration=configuration)


def test_state_is_not_reported_before_every_shard_has_it(tmp_path):
    with LocalCluster(tmp_path, "--shards=2", "--fault-injection") as cluster:

        def delay_first_shard(latency_ms):
            arguments = f"--cluster={tmp_path}", "--shard=0", f"--added-latency-ms={latency_ms}"
            cluster.run_admin("throttle", *arguments).check_returncode()

        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        delay_first_shard(5000)
        single_attempt_client = create_client(cluster, retries={"total_max_attempts": 1})
        with expect_error("SlowDown"):
            set_versioning(single_attempt_client, "photos", "Enabled")
        with expect_error("SlowDown"):
            single_attempt_client.get_bucket_versioning(Bucket="photos")
        delay_first_shard(0)
        wait_until(lambda: send_raw_request(cluster, "GET", "/photos?versioning")[0] == 200)
        assert client.get_bucket_versioning(Bucket="photos")["Status"] == "Enabled"
        for index in range(20):
            assert put_version(client, "photos", str(index)) != "null"


def test_suspension_replaces_only_the_null_version(writer, reader, bucket, photo):
    version_id = put_version(writer, bucket, "photo", b"kept")
    set_versioning(writer, bucket, "Suspended")
    for body in b"first", b"second":
        assert "VersionId" not in reader.put_object(**photo, Body=body)
    assert list_versions(reader, bucket) == [("photo", "null"), ("photo", version_id)]
    assert read_object(reader, bucket, "photo", VersionId="null") == b"second"
    deleted = writer.delete_object(**photo)
    assert (deleted["VersionId"], deleted["DeleteMarker"]) == ("null", True)
    assert list_versions(reader, bucket) == [("photo", version_id)]
    writer.delete_object(**photo, VersionId="null")
    assert read_object(reader, bucket, "photo") == b"kept"


@pytest.mark.parametrize("size", [0, 200_000, 9 << 20])
def test_noncurrent_version_is_read_and_copied(writer, reader, bucket, photo, size):
    body = random.Random(0).randbytes(size)
    version_id = put_version(writer, bucket, "photo", body)
    put_version(writer, bucket, "photo", b"newer")
    old = photo | {"VersionId": version_id}
    assert read_object(reader, bucket, "photo", VersionId=version_id) == body
    assert reader.head_object(**old)["VersionId"] == version_id
    attributes = reader.get_object_attributes(**old, ObjectAttributes=["ObjectSize"])
    assert (attributes["VersionId"], attributes["ObjectSize"]) == (version_id, size)
    copied = writer.copy_object(**photo, CopySource=old)
    assert copied["CopySourceVersionId"] == version_id
    assert list_versions(reader, bucket)[0] == ("photo", copied["VersionId"])

    upload = {"Bucket": bucket, "Key": "joined"}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    part = writer.upload_part_copy(**upload, PartNumber=1, CopySource=old)
    assert part["CopySourceVersionId"] == version_id
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
    joined_id = writer.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"]
    writer.delete_object(**old)
    assert read_object(reader, bucket, "photo") == body
    assert read_object(reader, bucket, "joined", VersionId=joined_id) == body
    with expect_error("NoSuchVersion"):
        reader.get_object(**old)


def test_change_of_metadata_creates_a_version(writer, reader, bucket, photo):
    old_id = put_version(writer, bucket, "photo", b"body")
    changes = {"MetadataDirective": "REPLACE", "Metadata": {"album": "summer"}}
    new_id = writer.copy_object(**photo, CopySource=photo, **changes)["VersionId"]
    assert reader.head_object(**photo, VersionId=old_id)["Metadata"] == {}
    assert reader.head_object(**photo, VersionId=new_id)["Metadata"] == {"album": "summer"}


def test_tags_and_acls_belong_to_one_version(writer, reader, bucket, photo):
    old = photo | {"VersionId": put_version(writer, bucket, "photo")}
    new_id = put_version(writer, bucket, "photo")
    tags = [{"Key": "album", "Value": "summer"}]
    responses = [
        writer.put_object_tagging(**old, Tagging={"TagSet": tags}),
        writer.put_object_acl(**old, ACL="private"),
        reader.get_object_acl(**old),
    ]
    assert reader.get_object_tagging(**old)["TagSet"] == tags
    assert reader.get_object_tagging(**photo).items() >= {"TagSet": [], "VersionId": new_id}.items()
    for response in *responses, writer.delete_object_tagging(**old):
        assert response["ResponseMetadata"]["HTTPHeaders"]["x-amz-version-id"] == old["VersionId"]
    assert reader.get_object_tagging(**old)["TagSet"] == []
    assert len(list_versions(reader, bucket)) == 2


def test_delete_marker_hides_the_key_until_it_is_removed(writer, reader, bucket, photo):
    put_version(writer, bucket, "photo", b"kept")
    deleted = writer.delete_object(**photo)
    marker = photo | {"VersionId": deleted["VersionId"]}
    assert deleted["DeleteMarker"]
    assert list_keys(reader, bucket) == []
    expected_headers = {"x-amz-delete-marker": "true", "x-amz-version-id": deleted["VersionId"]}
    for operation in reader.get_object, reader.head_object, reader.get_object_tagging:
        for arguments, expected_status in (photo, 404), (marker, 405):
            failure = get_failure(operation, **arguments)
            assert failure["HTTPStatusCode"] == expected_status
            assert failure["HTTPHeaders"].items() >= expected_headers.items()
            assert ("last-modified" in failure["HTTPHeaders"]) == (expected_status == 405)
    with expect_error("MethodNotAllowed"):
        writer.put_object_tagging(**marker, Tagging={"TagSet": []})
    for source, code in (photo, "NoSuchKey"), (marker, "InvalidRequest"):
        with expect_error(code):
            writer.copy_object(Bucket=bucket, Key="copy", CopySource=source)
    assert writer.delete_object(**marker)["DeleteMarker"]
    assert read_object(reader, bucket, "photo") == b"kept"


def test_bucket_with_only_a_marker_is_not_empty(writer, bucket, photo):
    marker_id = writer.delete_object(**photo)["VersionId"]
    with expect_error("BucketNotEmpty"):
        writer.delete_bucket(Bucket=bucket)
    writer.delete_object(**photo, VersionId=marker_id)
    writer.delete_bucket(Bucket=bucket)
    writer.create_bucket(Bucket=bucket)
    assert "VersionId" not in writer.put_object(**photo)


def test_one_request_deletes_several_versions_of_a_key(writer, reader, bucket, photo):
    kept_id, *removed_ids = (put_version(writer, bucket, "photo") for _ in range(4))
    removed_ids += [ABSENT_VERSION_ID]
    targets = [{"Key": "photo", "VersionId": version_id} for version_id in removed_ids]
    others = [{"Key": "photo"}, {"Key": "photo", "VersionId": "invalid"}]
    result = writer.delete_objects(Bucket=bucket, Delete={"Objects": targets + others})
    (marker,) = reader.list_object_versions(Bucket=bucket)["DeleteMarkers"]
    created = {"Key": "photo", "DeleteMarker": True, "DeleteMarkerVersionId": marker["VersionId"]}
    assert result["Deleted"] == [*targets, created]
    assert [error["Code"] for error in result["Errors"]] == ["InvalidArgument"]
    assert list_versions(reader, bucket) == [("photo", kept_id)]


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_retry_creates_one_version_and_returns_its_id(writer, reader, bucket, photo, method):
    def add_key(request, **_):
        request.headers["Idempotency-Key"] = "repeated"

    operation = {"PUT": writer.put_object, "DELETE": writer.delete_object}[method]
    writer.meta.events.register("before-sign.s3", add_key)
    try:
        first_id = operation(**photo)["VersionId"]
        newer_id = put_version(reader, bucket, "photo")
        assert operation(**photo)["VersionId"] == first_id
    finally:
        writer.meta.events.unregister("before-sign.s3", add_key)
    page = reader.list_object_versions(Bucket=bucket)
    entries = page["Versions"] + page.get("DeleteMarkers", [])
    assert [entry["VersionId"] for entry in entries] == [newer_id, first_id]


@pytest.mark.parametrize("page_size", [1, 3, 1000])
def test_listing_pages_through_versions_markers_and_prefixes(writer, bucket, photo, page_size):
    expected = []
    for key in "z", "a\x01", "a b", "a", "d/1", "d/2", "e/1":
        ids = [put_version(writer, bucket, key) for _ in range(2)]
        if key in ("a", "e/1"):
            ids.append(writer.delete_object(Bucket=bucket, Key=key)["VersionId"])
        expected += [(key, version_id, version_id == ids[-1]) for version_id in ids]
    for delimiter, expected_prefixes in ("", []), ("/", ["d/", "e/"]):
        pages = list(
            writer.get_paginator("list_object_versions").paginate(
                Bucket=bucket, Delimiter=delimiter, PaginationConfig={"PageSize": page_size}
            )
        )
        actual = [
            (entry["Key"], entry["VersionId"], entry["IsLatest"])
            for page in pages
            for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])
        ]
        visible = [entry for entry in expected if not delimiter or delimiter not in entry[0]]
        assert sorted(actual) == sorted(visible)
        prefixes = [item["Prefix"] for page in pages for item in page.get("CommonPrefixes", [])]
        assert prefixes == expected_prefixes


def test_listing_continues_after_a_version_that_was_deleted(writer, bucket, photo):
    writer.put_object(Bucket=bucket, Key="other")
    for _ in range(5):
        put_version(writer, bucket, "photo")
    pages = writer.get_paginator("list_object_versions").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": 2}
    )
    for version in pages.search("Versions"):
        writer.delete_object(Bucket=bucket, Key=version["Key"], VersionId=version["VersionId"])
    assert list_versions(writer, bucket) == []


@pytest.mark.parametrize(
    ("method", "query"),
    [
        ("GET", "versionId="),
        ("DELETE", "versionId="),
        ("DELETE", "versionId=1"),
        ("PUT", f"versionId={ABSENT_VERSION_ID}"),
    ],
)
def test_invalid_version_id_changes_nothing(cluster, writer, bucket, photo, method, query):
    version_id = put_version(writer, bucket, "photo")
    assert send_raw_request(cluster, method, f"/{bucket}/photo?{query}")[0] == 400
    assert writer.head_object(**photo)["VersionId"] == version_id


def test_aws_cli_restores_a_deleted_file(cluster, bucket, tmp_path):
    def run_cli(*arguments):
        command = [sys.executable, "-m", "awscli", *arguments]
        command += ["--endpoint-url", cluster.manifest["endpoints"][0]]
        environment = create_environment(cluster)
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout

    url, path = f"s3://{bucket}/video", tmp_path / "video"
    path.write_bytes(random.Random(0).randbytes(9 << 20))
    enabled = "--versioning-configuration=Status=Enabled"
    run_cli("s3api", "put-bucket-versioning", f"--bucket={bucket}", enabled)
    run_cli("s3", "cp", path, url)
    run_cli("s3", "rm", url)
    listing = json.loads(run_cli("s3api", "list-object-versions", f"--bucket={bucket}"))
    (marker,) = listing["DeleteMarkers"]
    version = f"--version-id={marker['VersionId']}"
    run_cli("s3api", "delete-object", f"--bucket={bucket}", "--key=video", version)
    assert run_cli("s3", "cp", url, "-") == path.read_bytes()
