"""The places beside the object rows that hold a name, and the feed's effect on other erasures."""

import itertools
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import replicate_through_proxy
from watch_command import start_watch
from webhook_receiver import WebhookReceiver, get_key, set_rules

from file_search import create_marker, list_directory_files_with, list_files_with
from local_cluster import wait_until
from s3_clients import list_keys

EVENTS = "s3:ObjectCreated:*", "s3:ObjectRemoved:*"


def subscribe_receiver(receiver, cluster, bucket, status):
    receiver.create_target(cluster)
    set_rules(cluster.create_client(), bucket, receiver.create_rule(*EVENTS))
    receiver.status = status


def run_reclaim(cluster, expected_exit_code=0):
    result = cluster.run("admin", "reclaim")
    assert result.returncode == expected_exit_code, result.stderr
    return result.stdout


def test_pending_replications_lose_their_names_and_the_target_still_converges(
    cluster, secondary, tmp_path
):
    name, kept_name = create_marker("pending replication"), create_marker("kept")
    with replicate_through_proxy(cluster, secondary) as (replication, proxy):
        bucket = replication.bucket
        for number in range(10):
            replication.put_object(f"alice/{name}/copied-{number}")
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        for number in range(10):
            replication.put_object(f"alice/{name}/pending-{number}")
        replication.put_object("dave/photo", b"photo")
        replication.source_client.put_object(Bucket=cluster.create_bucket(), Key=kept_name)
        cluster.wait_for_feed(bucket, lambda feed: feed["error"])

        receipt = cluster.read_json("admin", "erase", f"{bucket}/alice/", "--delivery-timeout=2s")
        assert receipt["targets_with_a_gap"] == [replication.target]
        assert list_files_with(cluster, name) == []
        cluster.run("admin", "backup", tmp_path / "backup").check_returncode()
        assert list_directory_files_with(tmp_path / "backup", kept_name)
        assert list_directory_files_with(tmp_path / "backup", name) == []
        proxy.is_partitioned = False
        wait_until(lambda: list_keys(replication.destination_client, bucket) == ["dave/photo"])
        assert replication.check_convergence() == {"dave/photo": b"photo"}


def test_delayed_write_of_an_erased_key_cannot_follow_its_later_writes(cluster, secondary):
    with replicate_through_proxy(cluster, secondary) as (replication, proxy):
        replication.wait_until_caught_up()
        proxy.hold_next("PUT", is_silent=True)
        replication.put_object("alice/photo", b"erased")
        wait_until(lambda: proxy.held_request)
        scope = f"{replication.bucket}/alice/"
        cluster.read_json("admin", "erase", scope, "--delivery-timeout=1s")
        replication.put_object("alice/photo", b"new")
        assert replication.check_convergence() == {"alice/photo": b"new"}
        replication.delete_object("alice/photo")
        assert replication.check_convergence() == {}
        proxy.forward_request(proxy.held_request)
        assert list_keys(replication.destination_client, replication.bucket) == []


@pytest.mark.parametrize("key", ["alice/1", "alice/2", "alice/3"])
def test_delayed_write_of_an_erased_key_is_fenced_without_its_name(cluster, secondary, key):
    with replicate_through_proxy(cluster, secondary) as (replication, proxy):
        replication.wait_until_caught_up()
        proxy.hold_next("PUT", is_silent=True)
        replication.put_object(key, b"erased")
        wait_until(lambda: proxy.held_request)
        scope = f"{replication.bucket}/alice/"
        cluster.read_json("admin", "erase", scope, "--delivery-timeout=1s")
        replication.wait_until_caught_up()
        proxy.forward_request(proxy.held_request)
        assert list_keys(replication.destination_client, replication.bucket) == []


def test_erasure_covers_an_earlier_bucket_of_its_name_and_no_other(cluster, client):
    name = create_marker("earlier bucket")
    other_bucket, bucket = cluster.create_bucket(), cluster.create_bucket()
    with WebhookReceiver() as receiver, WebhookReceiver() as other_receiver:
        subscribe_receiver(other_receiver, cluster, other_bucket, 503)
        client.put_object(Bucket=other_bucket, Key="alice/other")
        client.delete_object(Bucket=other_bucket, Key="alice/other")
        client.delete_bucket(Bucket=other_bucket)
        subscribe_receiver(receiver, cluster, bucket, 503)
        client.put_object(Bucket=bucket, Key=f"alice/{name}/video", Body=os.urandom(9 << 20))
        client.delete_object(Bucket=bucket, Key=f"alice/{name}/video")
        client.create_multipart_upload(Bucket=bucket, Key=f"alice/{name}/upload")
        client.delete_bucket(Bucket=bucket)
        client.create_bucket(Bucket=bucket)

        receipt = cluster.read_json("admin", "erase", f"{bucket}/alice/", "--delivery-timeout=1s")
        assert receipt["targets_with_a_gap"] == [receiver.name]
        assert list_files_with(cluster, name) == []
        receiver.status = other_receiver.status = 200
        wait_until(lambda: len(other_receiver.list_records()) >= 2)
        assert set(map(get_key, other_receiver.list_records())) == {"alice/other"}


def test_reclaim_names_the_feeds_that_keep_deleted_names(tmp_path):
    name = create_marker("reclaimed feed")
    with FeedCluster(tmp_path) as cluster, WebhookReceiver() as receiver:
        client, bucket = cluster.create_client(), cluster.create_bucket("notified")
        subscribe_receiver(receiver, cluster, bucket, 503)
        client.put_object(Bucket=bucket, Key=name)
        client.delete_object(Bucket=bucket, Key=name)
        assert 'change feed of bucket="notified"' in run_reclaim(cluster, expected_exit_code=1)
        receiver.status = 200
        cluster.wait_until_caught_up(bucket)
        assert "Not erased" not in run_reclaim(cluster)
        assert list_files_with(cluster, name) == []

        with start_watch(cluster, cluster.create_bucket("watched")):
            client.put_object(Bucket="watched", Key="photo")
            client.delete_object(Bucket="watched", Key="photo")
        assert 'change feed of bucket="watched"' in run_reclaim(cluster, expected_exit_code=1)


def test_reclaim_fails_if_a_feed_keeps_deleted_names(tmp_path):
    with FeedCluster(tmp_path) as cluster, WebhookReceiver() as receiver:
        client, bucket = cluster.create_client(), cluster.create_bucket("notified")
        subscribe_receiver(receiver, cluster, bucket, 503)
        client.put_object(Bucket=bucket, Key="photo")
        client.delete_object(Bucket=bucket, Key="photo")
        result = cluster.run("admin", "reclaim")
        assert "Not erased" in result.stdout
        assert result.returncode == 1 and 'bucket="notified"' in result.stderr


def test_reclaim_ignores_the_deletions_after_its_start(tmp_path):
    with FeedCluster(tmp_path) as cluster, WebhookReceiver() as receiver:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        subscribe_receiver(receiver, cluster, bucket, 200)
        with ThreadPoolExecutor() as pool:
            reclaim = None
            for number in itertools.count():
                client.put_object(Bucket=bucket, Key=str(number))
                client.delete_object(Bucket=bucket, Key=str(number))
                reclaim = reclaim or pool.submit(run_reclaim, cluster)
                if reclaim.done():
                    break
        assert "Not erased" not in reclaim.result()


@pytest.mark.parametrize("is_deleted_earlier", [False, True])
def test_reclaim_counts_a_recheck_only_for_an_earlier_deletion(
    tmp_path, secondary, is_deleted_earlier
):
    with (
        FeedCluster(tmp_path) as cluster,
        replicate_through_proxy(cluster, secondary, hides_groupstore=True) as (replication, proxy),
    ):
        # A PUT without an answer may be applied late, so its key is rechecked for 20 minutes.
        proxy.hold_next("PUT")
        replication.put_object("photo")
        replication.wait_until_caught_up()
        if is_deleted_earlier:
            replication.delete_object("photo")
            replication.wait_until_caught_up()
        command = cluster.create_command("admin", "reclaim")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as reclaim:
            assert any(line.startswith("The pass has started") for line in reclaim.stderr)
            replication.delete_object("photo")
            errors = reclaim.stderr.read()
        assert reclaim.returncode == int(is_deleted_earlier), errors
        assert ("deleted names remain" in errors) == is_deleted_earlier


def test_erasures_that_wait_for_a_webhook_delay_no_other(tmp_path):
    with FeedCluster(tmp_path) as cluster, WebhookReceiver() as receiver:
        client = cluster.create_client()
        bucket, other_bucket = cluster.create_bucket(), cluster.create_bucket()
        subscribe_receiver(receiver, cluster, bucket, 503)
        for number in range(12):
            client.put_object(Bucket=bucket, Key=f"{number}/photo")
            options = "--no-wait", "--delivery-timeout=1h"
            cluster.read_json("admin", "erase", f"{bucket}/{number}/", *options)
        wait_until(lambda: list_keys(client, bucket) == [])
        client.put_object(Bucket=other_bucket, Key="alice/photo")
        assert cluster.read_json("admin", "erase", f"{other_bucket}/alice/")["version_count"] == 1
        assert cluster.get_status()["erasures"]["removing_count"] == 12
