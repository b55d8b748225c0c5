"""A write that reaches MinIO after its timeout is undone, and no other writer's object is."""

import pytest
from minio_server import MinioServer
from replicated_bucket import Replication, replicate_through_proxy, wait_for_recheck
from site_proxy import SiteProxy

from file_search import create_marker, list_files_with
from local_cluster import wait_until
from s3_clients import list_keys, read_object

# With its prefix and name, it fills MinIO's 2 KiB and leaves no room for a copy's marker.
FULL_METADATA = {"k": "v" * 2036}


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as running:
        yield running


@pytest.fixture
def proxied(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        replication.wait_until_caught_up()
        yield replication, proxy


def put_and_delete(replication, proxy, held_method, key, **arguments):
    """Leaves the first request with `held_method` in the proxy."""
    proxy.hold_next(held_method)
    replication.put_object(key, b"same", **arguments)
    replication.wait_until_caught_up()
    replication.delete_object(key)
    replication.wait_until_caught_up()


def release_request(proxy):
    response, body = proxy.forward_request(proxy.held_request)
    assert response.status < 300, body


def erase_prefix(replication, prefix):
    scope = f"{replication.bucket}/{prefix}"
    replication.source.read_json("admin", "erase", scope, "--delivery-timeout=1s")


def list_target_keys(replication):
    return list_keys(replication.destination_client, replication.bucket)


@pytest.mark.parametrize("server_name", ["MinIO", "nginx"])
def test_a_recheck_keeps_another_writers_equal_object(proxied, server_name):
    replication, proxy = proxied
    proxy.rewrite_header = lambda name, value: server_name if name == "server" else value
    put_and_delete(replication, proxy, "PUT", "photo")
    replication.destination_client.put_object(Bucket=replication.bucket, Key="photo", Body=b"same")
    wait_for_recheck(replication, proxy, "photo")
    assert list_target_keys(replication) == ["photo"]


@pytest.mark.parametrize("metadata", [{"city": "a  b"}, FULL_METADATA], ids=["marked", "unmarked"])
def test_a_late_put_is_undone(proxied, metadata):
    replication, proxy = proxied
    put_and_delete(replication, proxy, "PUT", "photo", Metadata=metadata, Tagging="a=b&c=d")
    release_request(proxy)
    wait_until(lambda: list_target_keys(replication) == [])


@pytest.mark.parametrize("is_late_write", [True, False])
def test_a_sweep_undoes_only_the_late_put_of_an_erased_key(proxied, is_late_write):
    replication, proxy = proxied
    put_and_delete(replication, proxy, "PUT", "alice/photo")
    erase_prefix(replication, "alice/")
    replication.wait_until_caught_up()
    if is_late_write:
        release_request(proxy)
    else:
        arguments = {"Bucket": replication.bucket, "Key": "alice/photo", "Body": b"same"}
        replication.destination_client.put_object(**arguments)
    # It starts the same sweep that follows the erasure after 20 minutes.
    replication.start("--resync").wait_until_caught_up()
    assert list_target_keys(replication) == ([] if is_late_write else ["alice/photo"])


def test_a_late_deletion_of_an_erased_key_is_undone_after_its_next_write(proxied):
    replication, proxy = proxied
    put_and_delete(replication, proxy, "DELETE", "alice/photo")
    erase_prefix(replication, "alice/")
    replication.put_object("alice/photo", b"new")
    replication.wait_until_caught_up()
    release_request(proxy)
    wait_until(lambda: list_target_keys(replication) == ["alice/photo"])
    assert read_object(replication.destination_client, replication.bucket, "alice/photo") == b"new"


def test_an_erasure_reaches_unlisted_keys_and_stores_no_name_again(proxied):
    replication, proxy = proxied
    name = create_marker("swept")
    keys = [f"alice/{name}", f"alice/{name}/thumbnail"]
    for key in keys:
        replication.put_object(key)
        replication.wait_until_caught_up()
    proxy.is_partitioned = True
    erase_prefix(replication, "alice/")
    proxy.is_partitioned = False
    replication.wait_until_caught_up()
    assert list_target_keys(replication) == []
    assert list_files_with(replication.source, name) == []


def test_an_erasure_waits_for_a_key_that_a_remaining_object_hides(proxied):
    replication, proxy = proxied
    source, bucket = replication.source, replication.bucket
    for key in ["photo", "photo/thumbnail"]:
        replication.put_object(key)
    replication.wait_until_caught_up()
    proxy.is_partitioned = True
    options = ["--delivery-timeout=1s", "--deadline=0s", "--no-wait"]
    erasure = source.read_json("admin", "erase", f"{bucket}/photo/", *options)

    def get_state():
        return source.read_json("admin", "get-erasure", erasure["id"])["state"]

    wait_until(lambda: "does not list" in source.run("status").stdout or get_state() != "removing")
    proxy.is_partitioned = False
    wait_until(lambda: get_state() == "erased")
    replication.wait_until_caught_up()
    client = replication.destination_client
    with pytest.raises(client.exceptions.NoSuchKey):
        client.get_object(Bucket=bucket, Key="photo/thumbnail")


def test_a_late_put_is_undone_after_its_buckets_deletion(cluster, minio):
    with SiteProxy(minio.url) as proxy:
        replication = Replication(cluster, minio, proxy.url).start()
        put_and_delete(replication, proxy, "PUT", "photo")
        # A gateway removes all finished subscriptions of deleted buckets in one round.
        finished = Replication(cluster, minio).start()
        for bucket in [replication.bucket, finished.bucket]:
            replication.source_client.delete_bucket(Bucket=bucket)
        wait_until(lambda: finished.bucket not in cluster.run("admin", "list-targets").stdout)
        release_request(proxy)
        wait_until(lambda: list_target_keys(replication) == [])
        cluster.read_json("admin", "delete-target", replication.target)
