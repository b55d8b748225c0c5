"""A webhook that refuses some events, or answers none, holds back nothing else."""

import json
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from webhook_receiver import WebhookReceiver, get_key, set_rules

from local_cluster import wait_until

CREATED = "s3:ObjectCreated:*"
MAX_REQUESTS_PER_GATEWAY = 32


class Subscription:
    """A new bucket whose webhook refuses each request that has an object of `refused_sizes`."""

    def __init__(self, cluster, receiver):
        self.cluster, self.receiver = cluster, receiver
        self.client, self.bucket = cluster.create_client(), cluster.create_bucket()
        self.refused_sizes = {13}
        receiver.is_refused = lambda document: any(
            record["s3"]["object"]["size"] in self.refused_sizes for record in document["Records"]
        )
        receiver.create_target(cluster)
        set_rules(self.client, self.bucket, receiver.create_rule(CREATED))

    def put_object(self, key, size=0):
        self.client.put_object(Bucket=self.bucket, Key=key, Body=bytes(size))

    def run_command(self, name, *options):
        return self.cluster.run(
            "admin", name, self.bucket, "--target", self.receiver.name, *options
        )

    def read_lines(self, name, *options):
        result = self.run_command(name, *options)
        assert result.returncode == 0, result.stderr
        return [json.loads(line) for line in result.stdout.splitlines()]

    def list_sizes(self, key):
        records = self.receiver.list_records()
        return [record["s3"]["object"]["size"] for record in records if get_key(record) == key]

    def wait_for_dead_letters(self, count):
        return self.cluster.wait_for_feed(
            self.bucket, lambda feed: feed["dead_letter_count"] == count and not feed["lag_seconds"]
        )


@pytest.fixture
def subscription(cluster):
    with WebhookReceiver() as receiver:
        created = Subscription(cluster, receiver)
        yield created
        set_rules(created.client, created.bucket)


@pytest.mark.parametrize("refusal_status", [500, 503])
def test_a_refused_event_is_named_and_delays_only_its_key_until_it_is_skipped(
    cluster, subscription, refusal_status
):
    subscription.receiver.refusal_status = refusal_status
    key = "refused\x1b[2J é.jpg"
    subscription.put_object(key, 13)
    subscription.put_object(key, 1)
    for number in range(200):
        subscription.put_object(str(number))
    wait_until(lambda: len(subscription.receiver.list_records()) == 200)

    status = subscription.wait_for_dead_letters(2)
    assert (status["dead_letter_key"], status["is_caught_up"]) == (key, False)
    assert (
        'has 2 dead letters, such as key "refused\\u{1b}[2J é.jpg"' in cluster.run("status").stdout
    )
    refused, waiting = subscription.read_lines("list-dead-letters")
    assert (refused["key"], waiting["key"], waiting["reason"]) == (key, key, None)
    assert str(refusal_status) in refused["reason"]
    assert subscription.list_sizes(key) == []

    assert "no refused change" in subscription.run_command("skip-dead-letters", "--key=ref").stderr
    assert subscription.read_lines("skip-dead-letters", "--key", key) == [refused]
    assert cluster.wait_until_caught_up(subscription.bucket)["gap_count"] == 0
    assert subscription.list_sizes(key) == [1]


def test_dead_letters_outlast_their_gateways_and_arrive_in_order(cluster, subscription):
    keys = [f"photo-{number}" for number in range(8)]
    for size in [1, 13, 2]:
        for key in keys:
            subscription.put_object(key, size)
    subscription.wait_for_dead_letters(2 * len(keys))
    gateways = cluster.list_nodes("gateway")
    cluster.kill_nodes(gateways)
    for gateway in gateways:
        cluster.restart_node(gateway)
    for key in keys:
        subscription.put_object(key, 3)
    subscription.wait_for_dead_letters(3 * len(keys))

    subscription.refused_sizes = set()
    subscription.read_lines("retry-dead-letters")
    cluster.wait_until_caught_up(subscription.bucket)
    assert [subscription.list_sizes(key) for key in keys] == [[1, 13, 2, 3]] * len(keys)


def test_a_deleted_bucket_keeps_its_dead_letters_until_all_are_skipped(cluster, subscription):
    client, bucket = subscription.client, subscription.bucket
    for key in "abc":
        subscription.put_object(key, 13)
        client.delete_object(Bucket=bucket, Key=key)
    client.delete_bucket(Bucket=bucket)
    subscription.wait_for_dead_letters(3)
    client.create_bucket(Bucket=bucket)
    skipped = subscription.read_lines("skip-dead-letters", "--all")
    assert sorted(line["key"] for line in skipped) == list("abc")
    wait_until(lambda: bucket not in cluster.run("admin", "list-targets").stdout)


def test_a_silent_webhook_gets_few_connections_however_many_buckets_use_it(cluster, subscription):
    is_released, waiting_records = threading.Event(), []

    def block_request(record):
        waiting_records.append(record)
        is_released.wait()

    def fill_bucket(bucket_index):
        bucket = f"silent-{bucket_index}"
        client.create_bucket(Bucket=bucket)
        set_rules(client, bucket, silent.create_rule(CREATED))
        for number in range(8):
            client.put_object(Bucket=bucket, Key=f"{bucket}/{number}")

    client, bucket_count = subscription.client, 48
    with WebhookReceiver(block_request) as silent, ThreadPoolExecutor(8) as pool:
        silent.create_target(cluster)
        try:
            list(pool.map(fill_bucket, range(bucket_count)))
            wait_until(lambda: len(waiting_records) >= MAX_REQUESTS_PER_GATEWAY)
            # Each shard's consumers have seen their entries once this later change has arrived.
            for number in range(40):
                subscription.put_object(str(number))
            cluster.wait_until_caught_up(subscription.bucket)
            connection_count = silent.count_open_connections()
        finally:
            is_released.set()
        assert 0 < connection_count <= MAX_REQUESTS_PER_GATEWAY * len(cluster.list_nodes("gateway"))
        wait_until(lambda: len(silent.list_records()) == 8 * bucket_count)


def test_status_page_without_a_password_hides_the_key_of_a_dead_letter(cluster, subscription):
    subscription.put_object("private-name.jpg", 13)
    subscription.put_object("accepted")
    subscription.wait_for_dead_letters(1)
    url = f"http://{cluster.list_nodes('index')[0]['metrics_address']}/status.json"

    def fetch_document():
        with urllib.request.urlopen(url, timeout=30) as response:
            return response.read().decode()

    wait_until(lambda: f"bucket {subscription.bucket} " in fetch_document())
    document = fetch_document()
    assert "1 dead letters" in document and "private-name" not in document
