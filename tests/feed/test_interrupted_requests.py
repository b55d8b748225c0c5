"""A bucket operation is applied once, although its gateway crashes as the operation commits."""

import contextlib
import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from feed_cluster import FeedCluster

from local_cluster import wait_until
from request_headers import add_headers
from s3_clients import create_client

SYNC_LATENCY_MS = 200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    latency = f"--sync-latency-ms={SYNC_LATENCY_MS}..{SYNC_LATENCY_MS}"
    with FeedCluster(tmp_path_factory.mktemp("cluster"), "--shards=1", latency) as running:
        yield running


def send_request(client, request_id, operation, **arguments):
    with add_headers(client, {"Idempotency-Key": request_id}):
        getattr(client, operation)(**arguments)


def crash_during_commit(cluster, send_attempt, is_applied):
    """Pauses gateway 1 during the sync of `send_attempt(client)`, and kills it after the commit."""
    gateway = cluster.list_nodes("gateway")[1]
    for pause_delay_seconds in itertools.islice(itertools.cycle([0.1, 0.2, 0.5]), 9):
        client = create_client(cluster, 1, retries={"total_max_attempts": 1})

        def is_serving(client=client):
            with contextlib.suppress(BotoCoreError, ClientError):
                return client.list_buckets()

        wait_until(is_serving)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(send_attempt, client)
            time.sleep(pause_delay_seconds)
            os.kill(gateway["pid"], signal.SIGSTOP)
            with contextlib.suppress(TimeoutError):
                wait_until(is_applied, 5)
            cluster.kill_nodes([gateway])
        cluster.restart_node(gateway)
        if is_applied():
            return
    pytest.fail("no attempt reached the controller before its gateway was paused")


def test_retried_creation_does_not_undo_a_deletion(cluster, client):
    def send_attempt(sender):
        send_request(sender, "1", "create_bucket", Bucket="created")

    def is_created():
        return "created" in [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]

    crash_during_commit(cluster, send_attempt, is_created)
    with contextlib.suppress(client.exceptions.NoSuchBucket):
        client.delete_bucket(Bucket="created")
    send_attempt(client)
    assert not is_created()


def test_retried_notification_rule_does_not_undo_its_removal(cluster, client, bucket):
    cluster.read_json("admin", "create-target", "hook", "--webhook=http://127.0.0.1:9/")
    rule = {"QueueArn": "arn:groupstore:target:::hook", "Events": ["s3:ObjectCreated:*"]}

    def send_attempt(sender):
        arguments = {"Bucket": bucket, "NotificationConfiguration": {"QueueConfigurations": [rule]}}
        send_request(sender, "2", "put_bucket_notification_configuration", **arguments)

    def has_rule():
        return "QueueConfigurations" in client.get_bucket_notification_configuration(Bucket=bucket)

    crash_during_commit(cluster, send_attempt, has_rule)
    client.put_bucket_notification_configuration(Bucket=bucket, NotificationConfiguration={})
    send_attempt(client)
    assert not has_rule()
    cluster.run("admin", "delete-target", "hook").check_returncode()
    send_attempt(client)
