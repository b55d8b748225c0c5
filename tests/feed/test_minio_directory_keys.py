"""Keys that end in `/`, which MinIO stores under the suffix `__XLDIR__`."""

import pytest
from minio_server import MinioServer
from replicated_bucket import Replication

from s3_clients import read_object, set_versioning

ALIAS_KEY = "album__XLDIR__"


class ChangedReplicaError(AssertionError):
    """A change of one key has reached the replica of another."""


class FalseDifferenceError(AssertionError):
    """`compare` has reported a key whose replica is equal."""


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as running:
        yield running


def read_replica(replication, key):
    """Returns the body at MinIO, or None if `key` is absent there."""
    client = replication.destination_client
    try:
        return read_object(client, replication.bucket, key)
    except client.exceptions.NoSuchKey:
        return None


def wait_until_processed(replication):
    """Returns once the feed is caught up or has a dead letter."""
    replication.source.wait_for_feed(
        replication.bucket, lambda feed: feed["is_caught_up"] or feed["dead_letter_count"]
    )


@pytest.mark.parametrize("deletes_alias", [False, True])
def test_a_key_with_the_directory_suffix_spares_the_directory_key(cluster, minio, deletes_alias):
    replication = Replication(cluster, minio).start()
    replication.put_object("album/")
    replication.wait_until_caught_up()
    assert read_replica(replication, "album/") == b""
    replication.put_object(ALIAS_KEY, b"photo")
    wait_until_processed(replication)
    if deletes_alias:
        replication.delete_object(ALIAS_KEY)
        replication.wait_until_caught_up()
    if (body := read_replica(replication, "album/")) != b"":
        raise ChangedReplicaError(f"key='album/' has {body=} after a change of {ALIAS_KEY=}")


@pytest.mark.parametrize("is_versioned", [False, True])
def test_a_nonempty_directory_key_is_compared_with_sse_s3(cluster, minio, is_versioned):
    replication = Replication(cluster, minio)
    client, bucket = replication.destination_client, replication.bucket
    if is_versioned:
        set_versioning(client, bucket, "Enabled")
    rule = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}}
    client.put_bucket_encryption(Bucket=bucket, ServerSideEncryptionConfiguration={"Rules": [rule]})
    replication.start().put_object("album/", b"photo")
    replication.wait_until_caught_up()
    assert read_replica(replication, "album/") == b"photo"
    if differences := replication.list_differences("--metadata"):
        raise FalseDifferenceError(f"{differences=} although both sites have the same bytes")
