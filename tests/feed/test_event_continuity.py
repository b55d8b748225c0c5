"""Watchers, re-created buckets and many dead letters keep the promises of docs/events.md."""

import subprocess
import threading
import time

import pytest
from feed_cluster import FeedCluster
from watch_command import start_watch
from webhook_receiver import WebhookReceiver, get_key, set_rules

from local_cluster import wait_until

CREATED = "s3:ObjectCreated:*"
# A gateway trims the feeds every 2 s.
TRIM_SECONDS = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("cluster"), "--shards=1") as running:
        yield running


def test_a_cursor_passes_the_requests_to_other_consumers(primary):
    client, bucket = primary.create_client(), primary.create_bucket()
    with WebhookReceiver() as receiver, start_watch(primary, bucket, "--keep=4s") as read_line:
        receiver.create_target(primary)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        primary.run("admin", "retry-dead-letters", bucket, "--target", receiver.name)
        time.sleep(4 + TRIM_SECONDS)
        client.put_object(Bucket=bucket, Key="first")
        with start_watch(primary, bucket, "--cursor", read_line()["cursor"]) as read_resumed_line:
            time.sleep(1)
            client.put_object(Bucket=bucket, Key="second")
            assert read_resumed_line().get("key") == "second"


def test_a_watch_fails_once_its_bucket_is_deleted(cluster, client, bucket):
    command = cluster.create_command("admin", "watch", bucket)
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **options) as watch:
        try:
            assert any(line.startswith("Watching") for line in watch.stderr)
            client.put_object(Bucket=bucket, Key="photo")
            client.delete_object(Bucket=bucket, Key="photo")
            client.delete_bucket(Bucket=bucket)
            client.create_bucket(Bucket=bucket)
            output, errors = watch.communicate(timeout=30)
        finally:
            watch.kill()
    assert watch.returncode == 1 and "was deleted" in errors
    assert len(output.splitlines()) == 2


@pytest.mark.parametrize("refusal_status", [400, 503])
def test_the_events_of_a_recreated_bucket_follow_the_earlier_ones(
    cluster, client, bucket, refusal_status
):
    with WebhookReceiver() as receiver:

        def list_sizes(records):
            return [x["s3"]["object"]["size"] for x in records if get_key(x) == "photo"]

        receiver.refusal_status = refusal_status
        receiver.is_refused = lambda document: 1 in list_sizes(document["Records"])
        receiver.create_target(cluster)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        client.put_object(Bucket=bucket, Key="photo", Body=b"1")
        client.delete_object(Bucket=bucket, Key="photo")
        client.delete_bucket(Bucket=bucket)
        client.create_bucket(Bucket=bucket)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        client.put_object(Bucket=bucket, Key="photo", Body=b"22")
        client.put_object(Bucket=bucket, Key="other")
        wait_until(lambda: "other" in map(get_key, receiver.list_records()))
        receiver.is_refused = lambda _document: False
        wait_until(lambda: len(receiver.list_records()) == 3)
        assert list_sizes(receiver.list_records()) == [1, 2]


def test_a_dead_letter_does_not_wait_for_the_retry_of_another_key(cluster, client, bucket):
    with WebhookReceiver() as receiver:
        receiver.status = 400
        receiver.create_target(cluster)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        keys = ["first", "second", "third"]
        for key in keys:
            client.put_object(Bucket=bucket, Key=key)
        cluster.wait_for_feed(bucket, lambda feed: feed["dead_letter_count"] == len(keys))
        barrier = threading.Barrier(len(keys), timeout=2)
        is_concurrent = threading.Event()

        def refuse_after_barrier(_document):
            try:
                barrier.wait()
                is_concurrent.set()
            except threading.BrokenBarrierError:
                barrier.reset()
            return True

        receiver.is_refused, receiver.status = refuse_after_barrier, 200
        assert is_concurrent.wait(60)
        set_rules(client, bucket)
