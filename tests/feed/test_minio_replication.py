"""Replication to MinIO, which signs, stores and returns some headers in its own way."""

import io
import random
import tarfile
import time

import pytest
from minio_server import KMS_KEY_ID, MinioServer
from replicated_bucket import (
    Replication,
    check_stable_replicas,
    post_fields,
    put_raw_headers,
    replicate_through_proxy,
)

from s3_clients import list_keys, read_object, set_versioning

SCREENSHOT_NAME = "Screenshot 2027-01-08 at 9.41.00\u202fAM.png"


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as running:
        yield running


@pytest.fixture
def replication(cluster, minio):
    replication = Replication(cluster, minio)
    set_versioning(replication.destination_client, replication.bucket, "Enabled")
    return replication.start()


@pytest.mark.parametrize(
    "header_lines",
    [
        [b"Cache-Control: public", b"Cache-Control: max-age=60"],
        [f'Content-Disposition: inline; filename="{SCREENSHOT_NAME}"'.encode()],
        [b"Content-Disposition: caf\xe9.png"],
        [b"Expires: 0"],
        [b"Expires: Wed, 21 Oct 2037 07:28:00 GMT"],
        [b"Expires: 2037-10-21T07:28:00Z"],
        [b"Content-Language: "],
        [b"Content-Type: "],
        [b"Content-Encoding: gzip, br"],
    ],
    ids=lambda lines: ascii(lines[0]),
)
def test_an_unusual_header_is_copied_once(replication, header_lines):
    put_raw_headers(replication, "photo", header_lines)
    check_stable_replicas(replication, 1)


@pytest.mark.parametrize("value", [SCREENSHOT_NAME, "café", " Sunset ", "", "=?UTF-8?b?w6k=?="])
def test_unusual_metadata_is_copied_once(replication, value):
    post_fields(replication, "photo", {"x-amz-meta-title": value})
    check_stable_replicas(replication, 1)


def test_parts_and_tags_are_copied_once(replication):
    parts = [random.Random(1).randbytes(5 << 20), b"the last part"]
    replication.upload_parts("video", parts, Tagging="album=a%20b")
    replication.put_object("a  b~", b"photo")
    check_stable_replicas(replication, 2)
    body = read_object(replication.destination_client, replication.bucket, "video")
    assert len(body) == sum(map(len, parts)) and body.endswith(parts[1])
    replication.set_tag("video", "other")
    replication.delete_object("a  b~")
    assert list(replication.check_convergence()) == ["video"]


def enable_kms(replication):
    client, bucket = replication.destination_client, replication.bucket
    default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": KMS_KEY_ID}
    configuration = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
    client.put_bucket_encryption(Bucket=bucket, ServerSideEncryptionConfiguration=configuration)


def test_objects_that_kms_encrypts_are_copied_once_and_compared(replication):
    client, bucket = replication.destination_client, replication.bucket
    enable_kms(replication)
    replication.upload_parts("video", [random.Random(1).randbytes(9 << 20), b"the last part"])
    replication.put_object("photo", b"photo", ContentEncoding="gzip")
    replication.put_object("empty")
    check_stable_replicas(replication, 3)
    client.put_object(Bucket=bucket, Key="photo", Body=b"other")
    assert replication.list_differences() == {"photo": "content"}
    replication.start("--resync").wait_until_caught_up()
    assert replication.list_differences() == {}


@pytest.mark.parametrize("sizes", [[5 << 20, 0], [0]])
def test_an_empty_last_part_that_kms_encrypts_is_compared(replication, sizes):
    enable_kms(replication)
    replication.upload_parts("video", [bytes(size) for size in sizes])
    check_stable_replicas(replication, 1)


def test_an_object_with_many_metadata_entries_is_compared_and_deleted(replication):
    replication.put_object("photo", Metadata={f"{number:x}": "x" for number in range(85)})
    replication.wait_until_caught_up()
    replication.destination_client.put_object(Bucket=replication.bucket, Key="other")
    assert replication.list_differences("--metadata") == {"other": "only_at_target"}
    replication.delete_object("photo")
    replication.wait_until_caught_up()
    assert list_keys(replication.destination_client, replication.bucket) == ["other"]


def test_a_directory_key_is_compared_with_sse_s3(replication):
    rule = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}
    replication.destination_client.put_bucket_encryption(
        Bucket=replication.bucket, ServerSideEncryptionConfiguration={"Rules": [rule]}
    )
    replication.put_object("directory/")
    replication.wait_until_caught_up()
    assert replication.list_differences("--metadata") == {}
    replication.put_object("directory/", Metadata={"album": "new"})
    replication.wait_until_caught_up()
    assert replication.list_differences("--metadata") == {}
    replication.delete_object("directory/")
    assert replication.check_convergence() == {}


def test_a_marker_takes_no_room_from_long_headers(replication):
    """Some of these sizes fit in MinIO's 8 KiB of headers only without the marker."""
    for length in range(7_180, 7_260, 20):
        replication.put_object(str(length), ContentDisposition="x" * length)
    feed = replication.source.wait_for_feed(
        replication.bucket, lambda feed: feed["is_caught_up"] or feed["dead_letter_count"]
    )
    assert feed["dead_letter_count"] == 0


@pytest.mark.parametrize("value", ["true", "untrue"])
def test_metadata_cannot_make_minio_unpack_an_object(cluster, minio, value):
    archive_bytes = io.BytesIO()
    with tarfile.open(fileobj=archive_bytes, mode="w") as archive:
        member = tarfile.TarInfo("photo")
        member.mtime = int(time.time())
        archive.addfile(member)
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        proxy.rewrite_header = lambda name, text: "nginx" if name == "server" else text
        replication.put_object("photo", b"original")
        replication.wait_until_caught_up()
        metadata = {"Snowball-Auto-Extract": value}
        replication.put_object("batch.tar", archive_bytes.getvalue(), Metadata=metadata)
        feed = cluster.wait_for_feed(replication.bucket, lambda x: x["dead_letter_count"])
        objects = replication.read_objects(replication.destination_client)
        assert {key: fields["Body"] for key, fields in objects.items()} == {"photo": b"original"}
        assert "unpack" in feed["dead_letter_reason"]


def test_a_key_with_an_empty_segment_changes_no_other_behind_a_proxy(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        proxy.rewrite_header = lambda name, text: "nginx" if name == "server" else text
        replication.put_object("copy", b"original")
        client.put_object(Bucket=bucket, Key="a/foreign", Body=b"original")
        replication.wait_until_caught_up()
        keys = ["/copy", "a//foreign", "/absent"]
        for key in keys:
            replication.put_object(key, b"another object")
        feed = cluster.wait_for_feed(
            bucket, lambda x: x["is_caught_up"] or x["dead_letter_count"] == len(keys)
        )
        assert not feed["is_caught_up"]
        for key in keys:
            replication.delete_object(key)
        replication.wait_until_caught_up()
        bodies = {key: read_object(client, bucket, key) for key in list_keys(client, bucket)}
        assert bodies == dict.fromkeys(["a/foreign", "copy"], b"original")


@pytest.mark.parametrize("hides_error_code", [False, True])
def test_a_deletion_outlasts_a_minio_that_lacks_its_bucket(
    cluster, minio, tmp_path, hides_error_code
):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        bucket = replication.bucket
        # Other stores do not send it.
        proxy.hidden_headers = {"x-minio-error-code"} if hides_error_code else set()
        replication.put_object("photo")
        replication.wait_until_caught_up()
        # MinIO answers like this after a start without its volume.
        with MinioServer(tmp_path) as empty_minio:
            proxy.upstream = empty_minio.address
            replication.delete_object("photo")
            cluster.wait_for_feed(bucket, lambda x: x["is_caught_up"] or x["error"])
            proxy.upstream = minio.address
        replication.wait_until_caught_up()
        assert list_keys(replication.destination_client, bucket) == []
