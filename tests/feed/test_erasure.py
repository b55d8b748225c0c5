"""`admin erase` beside webhooks and watchers, and the receipts of repeated erasures."""

import pytest
from watch_command import start_watch
from webhook_receiver import WebhookReceiver, get_key, set_rules

from cluster_health import wait_until_healthy
from file_search import create_marker, list_files_with
from local_cluster import wait_until
from s3_clients import set_versioning

EVENTS = "s3:ObjectCreated:*", "s3:ObjectRemoved:*"
COUNT_NAMES = "version_count", "delete_marker_count", "upload_count", "byte_count"


@pytest.fixture
def receiver(cluster, client, bucket):
    with WebhookReceiver() as running:
        running.create_target(cluster)
        set_rules(client, bucket, running.create_rule(*EVENTS))
        yield running
        set_rules(client, bucket)


def list_notices(receiver):
    return {document["Event"] for document in receiver.documents if "Event" in document}


def test_a_stopped_webhook_loses_only_the_events_of_the_erased_keys(
    cluster, client, bucket, receiver
):
    receiver.status = 503
    name, kept_keys = create_marker("stopped"), [f"dave/{number}" for number in range(20)]
    for number, kept_key in enumerate(kept_keys):
        client.put_object(Bucket=bucket, Key=f"alice/{name}/{number}")
        client.put_object(Bucket=bucket, Key=kept_key)
    # It has no row any more, but its events have its name.
    client.delete_object(Bucket=bucket, Key=f"alice/{name}/0")
    assert list_files_with(cluster, name)
    receipt = cluster.read_json("admin", "erase", f"{bucket}/alice/", "--delivery-timeout=1s")
    assert receipt["targets_with_a_gap"] == [receiver.name]
    assert list_files_with(cluster, name) == []

    receiver.status = 200
    assert cluster.wait_until_caught_up(bucket)["gap_count"] == 0
    assert sorted(map(get_key, receiver.list_records())) == sorted(kept_keys)
    assert list_notices(receiver) == {"groupstore:Erasure"}


def test_a_working_webhook_gets_the_deletions_and_no_notice(cluster, client, bucket, receiver):
    client.put_object(Bucket=bucket, Key="alice/photo")
    assert cluster.read_json("admin", "erase", f"{bucket}/alice/")["targets_with_a_gap"] == []
    names = [record["eventName"] for record in receiver.list_records()]
    assert names == ["ObjectCreated:Put", "ObjectRemoved:Delete"]
    cluster.wait_until_caught_up(bucket)
    assert list_notices(receiver) == set()


def test_only_the_dead_letters_of_erased_keys_go_and_a_refused_notice_becomes_one(
    cluster, client, bucket, receiver
):
    receiver.status = 500
    name = create_marker("dead letter")
    for key in f"alice/{name}", "dave/photo":
        client.put_object(Bucket=bucket, Key=key)
    cluster.wait_for_feed(bucket, lambda feed: feed["dead_letter_count"] == 2)
    receipt = cluster.read_json("admin", "erase", f"{bucket}/alice/", "--delivery-timeout=1s")
    assert receipt["targets_with_a_gap"] == [receiver.name]
    assert list_files_with(cluster, name) == []
    cluster.wait_for_feed(bucket, lambda x: x["dead_letter_count"] == 2 and not x["lag_seconds"])

    receiver.status = 200
    cluster.run("admin", "retry-dead-letters", bucket, "--target", receiver.name).check_returncode()
    cluster.wait_until_caught_up(bucket)
    assert list(map(get_key, receiver.list_records())) == ["dave/photo"]
    assert list_notices(receiver) == {"groupstore:Erasure"}


def test_a_dead_letter_of_an_erased_key_gets_the_delivery_timeout(
    cluster, client, bucket, receiver
):
    receiver.status = 500
    client.put_object(Bucket=bucket, Key="alice/photo")
    client.delete_object(Bucket=bucket, Key="alice/photo")
    cluster.wait_for_feed(bucket, lambda x: x["dead_letter_count"] and not x["lag_seconds"])
    options = ["--delivery-timeout=1h", "--no-wait"]
    erasure_id = cluster.read_json("admin", "erase", f"{bucket}/alice/", *options)["id"]

    def get_erasure():
        return cluster.read_json("admin", "get-erasure", erasure_id)

    # An erasure that waits for the receiver stays in that state.
    with pytest.raises(TimeoutError):
        wait_until(lambda: get_erasure()["state"] != "removing", 10)
    receiver.status = 200
    cluster.run("admin", "retry-dead-letters", bucket, "--target", receiver.name).check_returncode()
    cluster.wait_until_caught_up(bucket)
    names = [record["eventName"] for record in receiver.list_records()]
    assert names == ["ObjectCreated:Put", "ObjectRemoved:Delete"]
    wait_until(lambda: get_erasure()["state"] != "removing", 60)
    assert get_erasure()["targets_with_a_gap"] == []
    assert list_notices(receiver) == set()


def test_the_dead_letter_of_another_key_delays_no_erasure(cluster, client, bucket, receiver):
    receiver.status = 500
    client.put_object(Bucket=bucket, Key="dave/photo")
    cluster.wait_for_feed(bucket, lambda x: x["dead_letter_count"] and not x["lag_seconds"])
    receipt = cluster.read_json("admin", "erase", f"{bucket}/alice/", "--delivery-timeout=1h")
    assert receipt["targets_with_a_gap"] == []


def test_a_watch_cursor_continues_with_the_other_keys(cluster, client, bucket):
    with start_watch(cluster, bucket) as read_line:
        client.put_object(Bucket=bucket, Key="first")
        cursor = read_line()["cursor"]
    for key in "alice/photo", "dave/photo":
        client.put_object(Bucket=bucket, Key=key)
    cluster.read_json("admin", "erase", f"{bucket}/alice/")
    with start_watch(cluster, bucket, "--cursor", cursor) as read_line:
        lines = {(line["event"], line.get("key")) for line in [read_line(), read_line()]}
    assert lines == {("s3:ObjectCreated:Put", "dave/photo"), ("groupstore:Erasure", None)}


def test_a_repeated_erase_reports_the_whole_erasure_and_an_unmatched_prefix_is_told_apart(
    cluster, client, bucket
):
    def erase_prefix(prefix):
        receipt = cluster.read_json("admin", "erase", f"{bucket}/{prefix}")
        return receipt, [receipt[name] for name in COUNT_NAMES]

    set_versioning(client, bucket, "Enabled")
    prefix = f"{create_marker('prefix')}/"
    for number in range(10):
        client.put_object(Bucket=bucket, Key=f"{prefix}{number % 5}", Body=bytes(100))
    client.delete_object(Bucket=bucket, Key=f"{prefix}0")
    client.create_multipart_upload(Bucket=bucket, Key=f"{prefix}video")
    node = cluster.list_nodes("storage")[0]
    cluster.kill_nodes([node])
    assert "not yet erased" in cluster.read_error("admin", "erase", f"{bucket}/{prefix}")
    cluster.restart_node(node)
    wait_until_healthy(cluster)

    first, counts = erase_prefix(prefix)
    assert (counts, first["outcome"]) == ([10, 1, 1, 1000], "removed_earlier")
    assert first["first_removal"] < first["started"]
    assert list_files_with(cluster, prefix[:-1]) == []
    client.put_object(Bucket=bucket, Key=f"{prefix}late", Body=bytes(5))
    second, counts = erase_prefix(prefix)
    assert (counts, second["outcome"]) == ([11, 1, 1, 1005], "removed")
    assert second["first_removal"] == first["first_removal"]
    unmatched, counts = erase_prefix("nobody/")
    assert (counts, unmatched["outcome"], unmatched["first_removal"]) == ([0] * 4, "no_match", None)


def test_erase_finishes_during_a_scrub(cluster, client, bucket):
    name = create_marker("scrub")
    for number in range(50):
        client.put_object(Bucket=bucket, Key=f"alice/{name}/{number}", Body=bytes(3000))
    cluster.run("admin", "scrub", "--no-wait").check_returncode()
    assert cluster.read_json("admin", "erase", f"{bucket}/alice/")["version_count"] == 50
    assert list_files_with(cluster, name) == []
