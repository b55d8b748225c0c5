"""`admin undelete`, `admin erase`, `admin set-quota`, and the usage in `status`."""

import contextlib
import json
import subprocess
import time
from datetime import UTC, datetime

import pytest
from botocore.exceptions import ClientError

from fixture_archive import extract_cluster
from local_cluster import BINARY, LocalCluster, wait_until
from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    list_versions,
    put_version,
    read_object,
    set_versioning,
)

# Without repetitions, so that compressed files hold them as they are.
NAME = "Xq7vK2pZ9wLm"
METADATA = "Jd4Rt8bN3cYh"


def list_roles_with(directory, text):
    roles = set()
    for role in "storage", "index":
        for path in directory.glob(f"{role}-*/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                if text.encode() in path.read_bytes():
                    roles.add(role)
    return roles


def try_admin(cluster, *arguments):
    return cluster.run_admin(*arguments, f"--cluster={cluster.directory}")


def run_admin(cluster, *arguments):
    result = try_admin(cluster, *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def get_time_between_writes():
    time.sleep(0.01)
    text = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.01)
    return text


def run_status(cluster, *arguments):
    command = [BINARY, "status", f"--cluster={cluster.directory}", *arguments]
    return subprocess.check_output(command, text=True)


@pytest.mark.parametrize("successor", ["null-marker", "null-object", "marker", "object"])
def test_undelete_skips_a_version_whose_successor_is_gone(cluster, writer, bucket, successor):
    photo = {"Bucket": bucket, "Key": "photo"}
    set_versioning(writer, bucket, "Enabled")
    writer.put_object(**photo, Body=b"first")
    current_time = get_time_between_writes()
    if successor.startswith("null"):
        set_versioning(writer, bucket, "Suspended")
    write_successor = writer.delete_object if successor.endswith("marker") else writer.put_object
    successor_id = write_successor(**photo).get("VersionId", "null")
    noncurrent_time = get_time_between_writes()
    writer.put_object(**photo, Body=b"second")
    if successor_id != "null":
        writer.delete_object(**photo, VersionId=successor_id)
    assert run_admin(cluster, "undelete", bucket, f"--at={noncurrent_time}")["restored_count"] == 0
    assert read_object(writer, bucket, "photo") == b"second"
    assert run_admin(cluster, "undelete", bucket, f"--at={current_time}")["restored_count"] == 1
    assert read_object(writer, bucket, "photo") == b"first"


def test_uncertain_version_is_restored_only_on_request(tmp_path):
    with (
        extract_cluster("format-3-upgrade.tar.xz", tmp_path) as directory,
        LocalCluster(directory) as cluster,
    ):
        client = create_client(cluster)
        timestamp = (directory / "absent-at.txt").read_text()
        arguments = "undelete", "albums/photo", f"--at={timestamp}"
        result = try_admin(cluster, *arguments)
        assert (result.returncode, json.loads(result.stdout)["uncertain_count"]) == (1, 1)
        assert read_object(client, "albums", "photo") == b"current"
        assert run_admin(cluster, *arguments, "--restore-uncertain")["restored_count"] == 1
        assert read_object(client, "albums", "photo") == b"deleted"


def test_undelete_restores_an_album_and_removes_nothing(cluster, writer, reader, bucket):
    writer.put_object(Bucket=bucket, Key="album/null", Body=b"album/null")
    assert (
        "never enabled"
        in try_admin(cluster, "undelete", bucket, "--at=2020-01-01T00:00:00Z").stderr
    )
    set_versioning(writer, bucket, "Enabled")
    for key in "album/deleted", "album/earlier", "album/overwritten", "album/same", "other":
        writer.put_object(Bucket=bucket, Key=key, Body=key.encode(), Tagging="a=b")
    writer.delete_object(Bucket=bucket, Key="album/earlier")
    arguments = "undelete", f"{bucket}/album/", f"--at={get_time_between_writes()}"
    for key in "album/deleted", "album/null", "other":
        writer.delete_object(Bucket=bucket, Key=key)
    put_version(writer, bucket, "album/overwritten", b"damaged")
    put_version(writer, bucket, "album/later", b"album/later")
    versions = list_versions(reader, bucket)

    assert "future" in try_admin(cluster, "undelete", bucket, "--at=9000-01-01T00:00:00Z").stderr
    assert run_admin(cluster, *arguments, "--dry-run")["restored_count"] == 3
    assert list_versions(reader, bucket) == versions
    assert run_admin(cluster, *arguments)["restored_count"] == 3
    expected_keys = [
        f"album/{name}" for name in ("deleted", "later", "null", "overwritten", "same")
    ]
    assert list_keys(reader, bucket) == expected_keys
    for key in expected_keys:
        assert read_object(reader, bucket, key) == key.encode()
    assert reader.get_object(Bucket=bucket, Key="album/deleted")["TagCount"] == 1
    assert set(versions) < set(list_versions(reader, bucket))
    assert run_admin(cluster, *arguments)["restored_count"] == 0


def test_erase_leaves_no_name_or_metadata_on_any_node(tmp_path):
    with LocalCluster(tmp_path, "--shards=2") as cluster:
        client, photo = create_client(cluster), {"Bucket": "photos", "Key": f"users/1/{NAME}"}
        client.create_bucket(Bucket="photos")
        set_versioning(client, "photos", "Enabled")
        sizes = 100, 200_000, 5 << 20
        for size in sizes:
            client.put_object(**photo, Body=bytes(size), Metadata={"location": METADATA})
        client.delete_object(**photo)
        upload_id = client.create_multipart_upload(**photo)["UploadId"]
        client.upload_part(**photo, UploadId=upload_id, PartNumber=1, Body=bytes(1000))
        kept_id = put_version(client, "photos", "users/10/photo", b"kept")
        put_version(client, "photos", "users/10/photo")
        assert list_roles_with(tmp_path, NAME) == {"index", "storage"}
        assert list_roles_with(tmp_path, METADATA) == {"index"}
        for scope in "photos", "photos/", "photos/users/*", "absent/users/":
            assert try_admin(cluster, "erase", scope).returncode != 0

        receipt = run_admin(cluster, "erase", "photos/users/1/")
        assert list_roles_with(tmp_path, NAME) == list_roles_with(tmp_path, METADATA) == set()
        expected = {"version_count": 3, "delete_marker_count": 1, "upload_count": 1}
        assert receipt.items() >= (expected | {"byte_count": sum(sizes)}).items()
        assert receipt["not_reached"]["nodes"] == []
        assert read_object(client, "photos", "users/10/photo", VersionId=kept_id) == b"kept"

        cluster.kill_nodes(cluster.list_nodes("storage")[:1])
        result = try_admin(cluster, "erase", "photos/users/10/")
        assert (result.returncode, result.stdout) == (1, "")
        assert "not yet erased" in result.stderr


def test_erase_empties_the_change_feed_and_names_the_other_site(cluster, writer, bucket, tmp_path):
    with LocalCluster(tmp_path, "--shards=2") as source:
        client = create_client(source)
        client.create_bucket(Bucket=bucket)
        credential_file = tmp_path / "site.json"
        key = run_admin(cluster, "create-key", "site", f"--replicate={bucket}")
        credential_file.write_text(json.dumps(key))
        endpoint = f"--s3-endpoint={cluster.manifest['endpoints'][0]}"
        run_admin(source, "create-target", "site", endpoint, f"--credential-file={credential_file}")
        run_admin(source, "replicate", bucket, "--target=site")
        for key in f"erased/{NAME}", "kept":
            client.put_object(Bucket=bucket, Key=key, Body=b"photo")
        wait_until(lambda: len(list_keys(writer, bucket)) == 2)
        receipt = run_admin(source, "erase", f"{bucket}/erased/")
        assert list_roles_with(tmp_path, NAME) == set()
        assert (receipt["not_reached"]["sites"], receipt["targets_with_a_gap"]) == (["site"], [])
        wait_until(lambda: list_keys(writer, bucket) == ["kept"])


def test_quota_counts_noncurrent_versions_and_permits_deletion(cluster, writer, reader, bucket):
    def is_refused(client):
        try:
            client.create_multipart_upload(Bucket=bucket, Key="probe")
        except ClientError as error:
            assert error.response["Error"]["Code"] == "QuotaExceeded"
            return True
        return False

    set_versioning(writer, bucket, "Enabled")
    old_id = put_version(writer, bucket, "photo", bytes(600))
    put_version(writer, bucket, "photo", bytes(400))
    run_admin(cluster, "set-quota", bucket, "--max-versions=2")
    wait_until(lambda: is_refused(writer) and is_refused(reader))
    with expect_error("QuotaExceeded"):
        put_version(reader, bucket, "photo")
    run_admin(cluster, "set-quota", bucket)
    wait_until(lambda: not is_refused(reader))
    run_admin(cluster, "set-quota", bucket, "--max-size=1000")
    wait_until(lambda: is_refused(reader))
    reader.delete_object(Bucket=bucket, Key="photo", VersionId=old_id)
    wait_until(lambda: not is_refused(reader))


def test_status_and_metrics_show_exact_usage(cluster, writer, bucket):
    def find_usage():
        buckets = json.loads(run_status(cluster, "--json"))["buckets"] or []
        return next((item for item in buckets if item["name"] == bucket), None)

    set_versioning(writer, bucket, "Enabled")
    for key, size in ("a", 1), ("a", 20), ("b", 300):
        put_version(writer, bucket, key, bytes(size))
    writer.delete_object(Bucket=bucket, Key="b")
    expected = {"object_count": 1, "byte_count": 20, "marker_count": 1}
    expected |= {"noncurrent_count": 2, "noncurrent_byte_count": 301}
    wait_until(find_usage)
    assert find_usage().items() >= expected.items()
    wait_until(lambda: bucket in run_status(cluster, "--all"))
    series = f'groupstore_bucket_usage{{bucket="{bucket}",name="noncurrent_byte_count"}}'
    expected_sum = 301 * len(cluster.list_nodes("index"))
    wait_until(lambda: cluster.sum_metrics("index")[series] == expected_sum)
