"""Uploads that wait for the link do not delay a change that needs no upload."""

from feed_cluster import FeedCluster
from replicated_bucket import replicate_through_proxy

from local_cluster import wait_until
from s3_clients import list_keys

# More than the 256 requests that a gateway sends to one site at a time.
UPLOAD_COUNT = 300
# Less than the 30 s after which the delayed uploads fail.
TIMEOUT_SECONDS = 20


def test_a_deletion_does_not_wait_for_a_backlog_of_uploads(tmp_path, secondary):
    with (
        FeedCluster(tmp_path, "--gateways=1") as source,
        replicate_through_proxy(source, secondary) as (replication, proxy),
    ):
        client, bucket = replication.destination_client, replication.bucket
        replication.put_object("deleted")
        replication.wait_until_caught_up()
        with proxy.delay_requests("PUT"):
            for number in range(UPLOAD_COUNT):
                replication.put_object(str(number))
            replication.delete_object("deleted")
            wait_until(lambda: list_keys(client, bucket) == [], TIMEOUT_SECONDS)
        replication.wait_until_caught_up()
        assert len(list_keys(client, bucket)) == UPLOAD_COUNT
