"""An erasure removes the names of pending deletions, which still reach the target."""

import threading
import time

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication, replicate_through_proxy
from site_proxy import Refusal, SiteProxy

from file_search import create_marker, list_files_with
from local_cluster import wait_until
from s3_clients import list_keys, list_versions, set_versioning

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


def test_a_sweep_stores_no_erased_name_and_outlasts_a_refused_deletion(source, secondary):
    with replicate_through_proxy(source, secondary) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        name = create_marker("refused")
        keys = [f"alice/{name}/{number}" for number in range(3)]
        for key in keys:
            replication.put_object(key)
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        erase_prefix(replication, "alice/")
        proxy.refuse_requests(["DELETE"], f"{name}/0", Refusal(403, "AccessDenied"))
        proxy.is_partitioned = False
        wait_until(lambda: list_keys(client, bucket) == keys[:1])
        feed = source.wait_for_feed(bucket, lambda feed: "403" in (feed["error"] or ""))
        assert not feed["is_caught_up"]
        proxy.inspect_request = lambda request: None
        assert replication.check_convergence() == {}
        assert list_files_with(source, name) == []


def test_the_deletions_of_an_erasure_outlast_the_bucket(source, secondary):
    with SiteProxy(secondary.manifest["endpoints"][0], hides_groupstore=True) as proxy:
        replication = Replication(source, secondary, proxy.url).start()
        replication.put_object("alice/photo")
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        erase_prefix(replication, "alice/")
        replication.source_client.delete_bucket(Bucket=replication.bucket)
        proxy.is_partitioned = False
        wait_until(lambda: replication.bucket not in source.run("admin", "list-targets").stdout)
        assert list_keys(replication.destination_client, replication.bucket) == []


def test_an_erasure_wins_over_the_earlier_changes_of_the_other_site(sites):
    forward, backward = sites.forward, sites.backward
    for key in ["alice/overwritten", "alice/tagged", "alice/later"]:
        forward.put_object(key, b"original")
    sites.check_convergence()
    sites.forward_proxy.is_partitioned = sites.backward_proxy.is_partitioned = True
    backward.put_object("alice/overwritten", b"edited")
    backward.set_tag("alice/tagged", "new")
    erase_prefix(forward, "alice/")
    backward.put_object("alice/later", b"later")
    sites.backward_proxy.is_partitioned = False
    backward.wait_until_caught_up()
    sites.forward_proxy.is_partitioned = False
    assert sites.check_convergence() == {"alice/later": b"later"}


def test_an_upload_that_ends_after_its_keys_erasure_is_deleted(source, secondary):
    with replicate_through_proxy(source, secondary, hides_groupstore=True) as (replication, proxy):
        is_head_released, is_upload_released, is_backlog_released = [
            threading.Event() for _ in range(3)
        ]
        paths = []

        def delay_request(request):
            if "dave" in request.path:
                is_backlog_released.wait()
            elif request.method == "PUT":
                paths.append(request.path)
                is_upload_released.wait()
            elif "alice" in request.path:
                is_head_released.wait()

        proxy.inspect_request = delay_request
        try:
            replication.put_object("alice/photo")
            # The backlog keeps the deletion in the feed, also after the upload has left the window.
            for number in range(MAX_TASK_COUNT + 8):
                replication.put_object(f"dave/{number}")
            is_head_released.set()
            wait_until(lambda: paths)
            replication.delete_object("alice/photo")
            # Last-Modified has whole seconds.
            time.sleep(1)
            is_upload_released.set()
            wait_until(lambda: ("PUT", paths[0]) in proxy.forwarded_requests)
            erase_prefix(replication, "alice/")
        finally:
            for event in [is_head_released, is_upload_released, is_backlog_released]:
                event.set()
        replication.wait_until_caught_up()
        assert replication.list_differences() == {}


def erase_during_outage(replication, proxy):
    """The target then refuses the deletion of the erased key."""
    replication.put_object("alice/photo")
    replication.wait_until_caught_up()
    proxy.is_partitioned = True
    erase_prefix(replication, "alice/")
    proxy.refuse_requests(["DELETE"], "alice", Refusal(403, "AccessDenied"))
    proxy.is_partitioned = False
    replication.source.wait_for_feed(replication.bucket, lambda x: "403" in (x["error"] or ""))


def test_a_refused_deletion_of_an_erased_key_repeats_no_prune(source, secondary):
    with replicate_through_proxy(source, secondary) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        erase_during_outage(replication, proxy)
        client.put_object(Bucket=bucket, Key="earlier")
        replication.start("--resync", "--prune")
        wait_until(lambda: "earlier" not in list_keys(client, bucket))
        client.put_object(Bucket=bucket, Key="later")
        proxy.inspect_request = lambda request: None
        replication.wait_until_caught_up()
        assert list_keys(client, bucket) == ["later"]


def test_a_prune_retries_the_deletion_of_a_key_that_was_once_erased(source, secondary):
    with replicate_through_proxy(source, secondary) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        erase_during_outage(replication, proxy)
        client.put_object(Bucket=bucket, Key="alice/photo", Body=b"later")
        replication.wait_until_caught_up()
        replication.start("--resync", "--prune")
        source.wait_for_feed(bucket, lambda x: x["is_caught_up"] or x["error"])
        proxy.inspect_request = lambda request: None
        assert replication.check_convergence() == {}


def test_keep_deleted_ends_the_sweeps_for_an_erased_key(source, secondary):
    with replicate_through_proxy(source, secondary, hides_groupstore=True) as (replication, proxy):
        erase_during_outage(replication, proxy)
        replication.start("--keep-deleted").wait_until_caught_up()
        assert list_keys(replication.destination_client, replication.bucket) == ["alice/photo"]


class ReturnedVersionError(AssertionError):
    """An erased object is a noncurrent version."""


class RepeatedFenceError(AssertionError):
    """The known issue itself, and no failure of a test's set-up."""


@pytest.mark.xfail(raises=RepeatedFenceError, strict=True, reason="known issue")
def test_an_erasure_does_not_restart_the_other_keys_of_a_backlog(source, secondary):
    with replicate_through_proxy(source, secondary) as (replication, proxy):
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        for key in ["alice/photo", *(f"dave/{number}" for number in range(20))]:
            replication.put_object(key)
        source.wait_for_feed(replication.bucket, lambda feed: feed["error"])
        erase_prefix(replication, "alice/")
        proxy.is_partitioned = False
        assert len(replication.check_convergence()) == 20
        # A fence is a DELETE.
        requests = proxy.forwarded_requests
        if fence_count := sum(method == "DELETE" and "dave" in path for method, path in requests):
            raise RepeatedFenceError(f"{fence_count=} for writes that were never sent")


def start_versioned_outage(sites):
    forward = sites.forward
    set_versioning(forward.source_client, forward.bucket, "Enabled")
    for key in ["alice/sent", "alice/later"]:
        forward.put_object(key, b"erased")
    sites.backward.put_object("alice/received", b"erased")
    sites.check_convergence()
    sites.forward_proxy.is_partitioned = sites.backward_proxy.is_partitioned = True
    for key in ["alice/sent", "alice/received"]:
        sites.backward.set_tag(key, "new")


def check_versions_after_outage(sites):
    forward, backward = sites.forward, sites.backward
    backward.put_object("alice/later", b"later")
    sites.backward_proxy.is_partitioned = False
    backward.wait_until_caught_up()
    sites.forward_proxy.is_partitioned = False
    assert sites.check_convergence() == {"alice/later": b"later"}
    versions = forward.source_client.list_object_versions(Bucket=forward.bucket)["Versions"]
    if [(x["Key"], x["Size"]) for x in versions] != [("alice/later", len(b"later"))]:
        raise ReturnedVersionError(f"{versions=}")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_other_sites_earlier_change_leaves_no_version_of_an_erased_key(sites, is_deleted):
    start_versioned_outage(sites)
    if is_deleted:
        for key in ["alice/sent", "alice/received"]:
            sites.forward.delete_object(key)
    erase_prefix(sites.forward, "alice/")
    check_versions_after_outage(sites)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_other_sites_earlier_change_leaves_no_version_while_the_erasure_waits(
    sites, is_deleted
):
    forward = sites.forward
    start_versioned_outage(sites)
    if is_deleted:
        for key in ["alice/sent", "alice/received"]:
            forward.delete_object(key)
    options = ["--delivery-timeout=1h", "--no-wait"]
    forward.source.read_json("admin", "erase", f"{forward.bucket}/alice/", *options)
    wait_until(lambda: not list_versions(forward.source_client, forward.bucket))
    check_versions_after_outage(sites)


@pytest.mark.xfail(raises=ReturnedVersionError, strict=True, reason="known issue")
@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_other_sites_earlier_write_leaves_no_version_of_an_erased_key(sites, is_deleted):
    start_versioned_outage(sites)
    sites.backward.put_object("alice/sent", b"edited")
    if is_deleted:
        sites.forward.delete_object("alice/sent")
    erase_prefix(sites.forward, "alice/")
    check_versions_after_outage(sites)


@pytest.mark.parametrize("earlier_change", [None, "deletion", "overwrite"])
def test_the_other_sites_scan_returns_no_erased_object(sites, earlier_change):
    forward, backward = sites.forward, sites.backward
    set_versioning(forward.source_client, forward.bucket, "Enabled")
    backward.put_object("alice/photo", b"erased")
    sites.check_convergence()
    sites.forward_proxy.is_partitioned = True
    if earlier_change == "deletion":
        forward.delete_object("alice/photo")
    elif earlier_change == "overwrite":
        forward.put_object("alice/photo", b"edited")
    erase_prefix(forward, "alice/")
    backward.start("--resync")
    check_versions_after_outage(sites)


def test_a_write_after_an_erasure_with_a_later_timestamp_is_replicated(sites):
    forward, backward = sites.forward, sites.backward
    set_versioning(forward.source_client, forward.bucket, "Enabled")
    sites.forward_proxy.is_partitioned = True
    # A third site with a fast clock gives the erasure its timestamp.
    origin = f"{1:016x}:{int(time.time() + 1800) * 1000}"
    client = forward.source.create_client()
    client.meta.events.register(
        "before-sign.s3.PutObject",
        lambda request, **_: request.headers.add_header("x-groupstore-origin", origin),
    )
    client.put_object(Bucket=forward.bucket, Key="alice/photo", Body=b"erased")
    options = ["--delivery-timeout=1h", "--no-wait"]
    forward.source.read_json("admin", "erase", f"{forward.bucket}/alice/", *options)
    wait_until(lambda: not list_versions(client, forward.bucket))
    sites.forward_proxy.is_partitioned = False
    assert sites.check_convergence() == {}
    backward.put_object("alice/photo", b"later")
    assert sites.check_convergence() == {"alice/photo": b"later"}
