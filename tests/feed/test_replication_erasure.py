"""An erasure removes the names of pending deletions, which still reach the target."""

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import replicate_through_proxy
from site_proxy import Refusal

from file_search import create_marker, list_files_with
from s3_clients import list_keys

# A shard's replication leaves further changes in the feed.
MAX_TASK_COUNT = 256


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("source"), "--shards=1") as running:
        yield running


def erase_prefix(replication, prefix):
    arguments = [f"{replication.bucket}/{prefix}", "--delivery-timeout=1s"]
    receipt = replication.source.read_json("admin", "erase", *arguments)
    assert receipt["targets_with_a_gap"] == [replication.target]


@pytest.mark.parametrize("hides_groupstore", [False, True])
@pytest.mark.parametrize("earlier_count", [0, MAX_TASK_COUNT])
def test_the_deletions_of_an_erasure_outlast_an_outage(
    source, secondary, hides_groupstore, earlier_count
):
    with replicate_through_proxy(source, secondary, hides_groupstore) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        name = create_marker("outage")
        erased_key, rewritten_key = f"alice/{name}", "alice/rewritten"
        for key in [erased_key, rewritten_key]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        # A sweep by itself deletes only copies.
        for key in [erased_key, "alice/foreign"]:
            client.put_object(Bucket=bucket, Key=key)
        proxy.is_partitioned = True
        for number in range(earlier_count):
            replication.put_object(f"dave/{number}")
        erase_prefix(replication, "alice/")
        assert list_files_with(source, name) == []
        client.put_object(Bucket=bucket, Key=rewritten_key)
        proxy.is_partitioned = False
        replication.wait_until_caught_up()
        remaining_keys = [key for key in list_keys(client, bucket) if key.startswith("alice/")]
        assert remaining_keys == ["alice/foreign", rewritten_key]


def test_the_dead_letter_of_a_deletion_outlasts_its_erasure(source, secondary):
    with replicate_through_proxy(source, secondary, hides_groupstore=True) as (replication, proxy):
        replication.put_object("alice/photo")
        replication.wait_until_caught_up()
        proxy.refuse_requests(["DELETE"], "photo", Refusal(400, "InvalidTag"))
        replication.delete_object("alice/photo")
        source.wait_for_feed(replication.bucket, lambda feed: feed["dead_letter_count"])
        # No retry can delete the object before its dead letter is erased.
        proxy.refuse_requests(["DELETE", "GET"], "", Refusal(400, "InvalidTag"))
        erase_prefix(replication, "alice/")
        proxy.inspect_request = lambda request: None
        assert replication.check_convergence() == {}
