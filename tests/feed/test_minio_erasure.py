"""Erasures of the keys that MinIO does not list, because they continue another object's key."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from feed_cluster import FeedCluster
from minio_server import MinioServer
from replicated_bucket import replicate_through_proxy
from watch_command import start_watch
from webhook_receiver import WebhookReceiver, set_rules

from local_cluster import wait_until
from s3_clients import list_keys, set_versioning

HIDDEN_KEY = "photo/1/thumbnail"


class RemainingObjectError(AssertionError):
    """The known issue itself, and no failure of a test's set-up."""


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as running:
        yield running


def start_erasure(replication, *prefixes):
    """Returns a function that reads the erasure's document."""
    scopes = [f"{replication.bucket}/{prefix}" for prefix in prefixes]
    options = ["--delivery-timeout=1s", "--deadline=0s", "--no-wait"]
    erasure_id = replication.source.read_json("admin", "erase", *scopes, *options)["id"]
    return lambda: replication.source.read_json("admin", "get-erasure", erasure_id)


def has_hidden_key(replication):
    client = replication.destination_client
    try:
        client.get_object(Bucket=replication.bucket, Key=HIDDEN_KEY)["Body"].read()
    except client.exceptions.NoSuchKey:
        return False
    return True


def test_an_erasure_does_not_wait_for_a_deletion_that_the_target_has(tmp_path, minio):
    with (
        FeedCluster(tmp_path, "--shards=1") as source,
        replicate_through_proxy(source, minio) as (replication, proxy),
        start_watch(source, replication.bucket),
    ):
        for key in ["photo/1", HIDDEN_KEY]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        # Each attempt for that key is slow, and its next change is already pending.
        proxy.inspect_request = lambda x: time.sleep(3) if "lagging" in x.path else None
        replication.put_object("lagging")
        is_stopped = threading.Event()

        def write_objects():
            while not is_stopped.wait(0.2):
                replication.put_object("lagging", str(time.monotonic()).encode())

        with ThreadPoolExecutor() as pool:
            writes = pool.submit(write_objects)
            try:
                read_erasure = start_erasure(replication, "photo/1/")
                wait_until(lambda: read_erasure()["state"] != "removing", 60)
            finally:
                is_stopped.set()
            writes.result()
        assert not has_hidden_key(replication)


def test_a_receipt_names_the_receiver_that_missed_events_before_the_wait(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy), WebhookReceiver() as hook:
        client, bucket = replication.source_client, replication.bucket
        for key in ["photo/1", HIDDEN_KEY, *(f"alice/{number}" for number in range(20))]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        hook.create_target(cluster)
        set_rules(client, bucket, hook.create_rule("s3:ObjectRemoved:*"))
        hook.status, proxy.is_partitioned = 503, True
        read_erasure = start_erasure(replication, "photo/1/", "alice/")
        wait_until(lambda: "does not list" in cluster.run("status").stdout)
        hook.status = 200
        cluster.wait_for_feed(bucket, lambda x: x["target"] == hook.name and x["is_caught_up"])
        proxy.is_partitioned = False
        wait_until(lambda: read_erasure()["state"] == "erased")
        assert len(hook.list_records()) < 21 and hook.name in read_erasure()["targets_with_a_gap"]


def wait_for_block_or_removal(cluster, replication, read_erasure):
    def is_blocked():
        return f'target="{replication.target}" lacks the deletion' in cluster.run("status").stdout

    wait_until(lambda: is_blocked() or read_erasure()["state"] != "removing")


def replicate_hidden_key(replication, versioning="Enabled"):
    set_versioning(replication.destination_client, replication.bucket, versioning)
    for key in ["photo/1", HIDDEN_KEY]:
        replication.put_object(key)
        replication.wait_until_caught_up()


@pytest.mark.parametrize("trigger", ["deleted parent", "erased parent"])
def test_an_erasure_reaches_a_key_that_a_delete_marker_hides(cluster, minio, trigger):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        replicate_hidden_key(replication)
        if trigger == "deleted parent":
            replication.delete_object("photo/1")
            replication.wait_until_caught_up()
        proxy.is_partitioned = True
        read_erasure = start_erasure(replication, "photo/1")
        wait_for_block_or_removal(cluster, replication, read_erasure)
        proxy.is_partitioned = False
        wait_until(lambda: read_erasure()["state"] == "erased")
        replication.start("--resync").wait_until_caught_up()
        assert not has_hidden_key(replication)


@pytest.mark.xfail(raises=RemainingObjectError, strict=False, reason="known issue")
def test_an_erasure_reaches_a_hidden_key_while_versioning_is_suspended(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        replicate_hidden_key(replication, "Suspended")
        replication.delete_object("photo/1")
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        read_erasure = start_erasure(replication, "photo/1")
        wait_for_block_or_removal(cluster, replication, read_erasure)
        proxy.is_partitioned = False
        wait_until(lambda: read_erasure()["state"] == "erased")
        replication.start("--resync").wait_until_caught_up()
        if has_hidden_key(replication):
            raise RemainingObjectError(f"the target still has key={HIDDEN_KEY!r}")


def test_an_erasure_does_not_wait_for_a_versioned_store_that_has_no_parent(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        set_versioning(replication.destination_client, replication.bucket, "Enabled")
        replication.put_object(HIDDEN_KEY)
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        read_erasure = start_erasure(replication, "photo/1/")
        wait_until(lambda: read_erasure()["state"] == "erased")
        proxy.is_partitioned = False
        replication.wait_until_caught_up()
        assert not has_hidden_key(replication)


@pytest.mark.parametrize("is_versioned", [False, True])
def test_an_erasure_waits_for_the_late_write_of_a_hidden_key(cluster, minio, is_versioned):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        if is_versioned:
            set_versioning(replication.destination_client, replication.bucket, "Enabled")
        replication.put_object("photo/1")
        replication.wait_until_caught_up()
        proxy.hold_next("PUT")
        replication.put_object(HIDDEN_KEY)
        replication.wait_until_caught_up()
        replication.delete_object(HIDDEN_KEY)
        replication.wait_until_caught_up()
        read_erasure = start_erasure(replication, "photo/1/")
        wait_for_block_or_removal(cluster, replication, read_erasure)
        response, body = proxy.forward_request(proxy.held_request)
        assert response.status == 200, body
        replication.start("--resync").wait_until_caught_up()
        wait_until(lambda: not has_hidden_key(replication))


def test_the_deletions_of_a_waiting_erasure_outlast_the_feeds_retention(tmp_path, minio):
    with (
        FeedCluster(tmp_path, "--shards=1", "--gateway-args=--feed-retention 15s") as source,
        replicate_through_proxy(source, minio) as (replication, proxy),
    ):
        for key in ["alice/photo", "photo/1", HIDDEN_KEY]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        # They fill the window of tasks, so the deletions stay in the feed.
        for number in range(260):
            replication.put_object(f"dave/{number}")
        read_erasure = start_erasure(replication, "alice/", "photo/1/")
        wait_until(lambda: read_erasure()["state"] != "removing", 90)
        proxy.is_partitioned = False
        assert replication.wait_until_caught_up()["gap_count"] > 0
        assert "alice/photo" not in list_keys(replication.destination_client, replication.bucket)


@pytest.mark.xfail(raises=RemainingObjectError, strict=True, reason="known issue")
def test_an_erasure_reaches_a_key_that_another_writers_object_hides(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        replication.put_object(HIDDEN_KEY)
        replication.wait_until_caught_up()
        replication.destination_client.put_object(Bucket=replication.bucket, Key="photo/1")
        proxy.is_partitioned = True
        read_erasure = start_erasure(replication, "photo/1/")
        wait_for_block_or_removal(cluster, replication, read_erasure)
        proxy.is_partitioned = False
        wait_until(lambda: read_erasure()["state"] == "erased")
        replication.start("--resync").wait_until_caught_up()
        if has_hidden_key(replication):
            raise RemainingObjectError(f"MinIO serves key={HIDDEN_KEY}")


def test_an_unreachable_target_does_not_hold_an_erasure_beyond_its_deadline(cluster, minio):
    with replicate_through_proxy(cluster, minio) as (replication, proxy):
        for key in ["photo/1", HIDDEN_KEY]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        options = ["--delivery-timeout=1s", "--deadline=10s", "--no-wait"]
        erasure = cluster.read_json("admin", "erase", f"{replication.bucket}/photo/1/", *options)

        def read_erasure():
            return cluster.read_json("admin", "get-erasure", erasure["id"])

        wait_until(lambda: read_erasure()["state"] == "erased", 60)
        assert read_erasure()["targets_with_a_gap"] == [replication.target]
