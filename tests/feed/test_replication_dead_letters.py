"""Objects that a target refuses are counted, named and retried, and block no others."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication, TwoSites, replicate_through_proxy
from site_proxy import Refusal, SiteProxy

from local_cluster import wait_until
from s3_clients import list_keys

# More than the 256 keys that a shard replicates at a time.
REFUSED_KEYS = [f"a-refused/{number:03}" for number in range(300)]


@pytest.fixture(scope="module")
def primary(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("primary"), "--shards=1") as running:
        yield running


def run_command(replication, command, *options):
    arguments = ["admin", command, replication.bucket, "--target", replication.target, *options]
    result = replication.source.run(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_dead_letters(replication):
    lines = run_command(replication, "list-dead-letters").splitlines()
    return {letter["key"]: letter["reason"] for letter in map(json.loads, lines)}


@pytest.mark.parametrize(
    ("methods", "refusal", "is_existing"),
    [
        (["PUT"], Refusal(403, "SignatureDoesNotMatch"), False),
        (["PUT"], Refusal(403, "SignatureDoesNotMatch"), True),
        (["PUT", "DELETE"], Refusal(500, "InternalError"), False),
        (["HEAD", "PUT", "DELETE"], Refusal(403, "AccessDenied"), False),
    ],
)
def test_refused_objects_block_no_other_and_arrive_once_accepted(
    primary, secondary, methods, refusal, is_existing
):
    with SiteProxy(secondary.manifest["endpoints"][0]) as proxy:
        proxy.refuse_requests(methods, "refused", refusal)
        replication = Replication(primary, secondary, proxy.url)
        if not is_existing:
            replication.start().wait_until_caught_up()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(replication.put_object, REFUSED_KEYS))
        replication.put_object("photo")
        replication.start()
        wait_until(lambda: list_keys(replication.destination_client, replication.bucket))

        feed = primary.wait_for_feed(
            replication.bucket, lambda x: x["dead_letter_count"] == len(REFUSED_KEYS)
        )
        assert not feed["is_caught_up"] and feed["dead_letter_key"] in REFUSED_KEYS
        letters = list_dead_letters(replication)
        assert sorted(letters) == REFUSED_KEYS
        assert all(str(refusal.status) in reason for reason in letters.values())

        proxy.inspect_request = lambda request: None
        run_command(replication, "retry-dead-letters")
        replication.wait_until_caught_up()
        assert replication.list_differences() == {}
        run_command(replication, "stop-replication")


def test_a_dead_letter_ends_with_its_object_or_by_the_operator(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        proxy.refuse_requests(["PUT"], "refused", Refusal(400, "MetadataTooLarge"))
        for key in ["refused/deleted", "refused/skipped"]:
            replication.put_object(key)
        primary.wait_for_feed(replication.bucket, lambda x: x["dead_letter_count"] == 2)
        assert "refused/deleted" in primary.run("status").stdout
        replication.delete_object("refused/deleted")
        wait_until(lambda: list(list_dead_letters(replication)) == ["refused/skipped"])
        run_command(replication, "skip-dead-letters", "--key", "refused/skipped")
        replication.wait_until_caught_up()
        assert replication.list_differences() == {"refused/skipped": "missing_at_target"}


def test_an_outage_makes_no_dead_letters(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        replication.wait_until_caught_up()
        proxy.inspect_request = lambda request: Refusal(403, "InvalidAccessKeyId")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(replication.put_object, REFUSED_KEYS))
        feed = primary.wait_for_feed(replication.bucket, lambda x: x["lag_seconds"] > 3)
        assert "403" in feed["error"] and feed["dead_letter_count"] == 0


def test_a_resync_keeps_the_dead_letters_of_deletions_that_older_writes_followed(
    tmp_path, secondary
):
    """A shard retries 32 dead letters at a time, so the other keys' tasks start without theirs."""
    keys = [f"photo-{number}" for number in range(80)]
    with (
        FeedCluster(tmp_path, "--shards=1") as source,
        replicate_through_proxy(source, secondary) as (forward, forward_proxy),
        SiteProxy(source.manifest["endpoints"][0]) as backward_proxy,
    ):
        backward = Replication(secondary, source, backward_proxy.url, forward.bucket).start()
        sites = TwoSites(forward, forward_proxy, backward, backward_proxy)
        for key in keys:
            forward.put_object(key, b"original")
        sites.check_convergence()
        backward_proxy.is_partitioned = True
        forward_proxy.refuse_requests(["DELETE"], "", Refusal(403, "AccessDenied"))
        for key in keys:
            backward.put_object(key, b"edited")
        for key in keys:
            forward.delete_object(key)
        source.wait_for_feed(forward.bucket, lambda feed: feed["dead_letter_count"] == len(keys))
        with forward_proxy.delay_requests("HEAD", "photo-"):
            backward_proxy.is_partitioned = False
            backward.wait_until_caught_up()
            requests = forward_proxy.forwarded_requests
            requests.clear()
            forward.start("--resync")
            # Every key already has a task, so the scan may end with its listing between two polls.
            source.wait_for_feed(
                forward.bucket,
                lambda feed: feed["is_scanning"] or any("list-type" in x for _, x in requests),
            )
        source.run("admin", "retry-dead-letters", forward.bucket, "--target", forward.target)
        assert sites.check_convergence() == {}
