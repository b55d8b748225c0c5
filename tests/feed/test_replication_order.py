"""Two sites agree on one order of a key's changes, and no scan or recheck becomes a change."""

import time

import pytest
from replicated_bucket import Replication, replicate_through_proxy
from site_proxy import Refusal, SiteProxy

from local_cluster import wait_until
from s3_clients import list_keys, read_object, set_versioning

# Changes within one millisecond have no order.
ORDERING_DELAY_SECONDS = 0.05


def read_tag(replication, key):
    tagging = replication.source_client.get_object_tagging(Bucket=replication.bucket, Key=key)
    return tagging["TagSet"][0]["Value"]


def put_version(replication, key, body):
    target = {"Bucket": replication.bucket, "Key": key}
    response = replication.source_client.put_object(**target, Body=body)
    return target | {"VersionId": response["VersionId"]}


def test_the_later_of_two_metadata_updates_wins(sites):
    target = {"Bucket": sites.forward.bucket, "Key": "photo"}
    sites.forward.put_object("photo", b"same")
    sites.check_convergence()

    def replace_metadata(replication, value):
        replication.source_client.copy_object(
            **target, CopySource=target, MetadataDirective="REPLACE", Metadata={"state": value}
        )

    with sites.forward_proxy.delay_requests("PUT") as requests:
        replace_metadata(sites.forward, "earlier")
        wait_until(lambda: requests)
        sites.backward_proxy.is_partitioned = True
        replace_metadata(sites.backward, "later")
    sites.forward.wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    sites.check_convergence()
    assert sites.forward.source_client.head_object(**target)["Metadata"] == {"state": "later"}


def test_delayed_tags_do_not_reach_a_newer_object(sites):
    sites.forward.put_object("photo", b"old")
    sites.check_convergence()
    with sites.forward_proxy.delay_requests("PUT") as requests:
        sites.forward.set_tag("photo", "trash")
        wait_until(lambda: requests)
        sites.backward.put_object("photo", b"new", Tagging="album=keep")
        sites.backward.wait_until_caught_up()
    assert sites.check_convergence() == {"photo": b"new"}
    assert read_tag(sites.forward, "photo") == "keep"


def test_a_change_replaces_a_state_from_a_site_whose_clock_is_ahead(sites):
    """The header gives both sites the object of a third one, whose clock is 10 minutes ahead."""
    origin = f"{1:016x}:{int(time.time() * 1000) + 600_000}"
    keys = ["overwritten", "deleted", "tagged", "recreated", "updated"]

    def add_origin(request, **_):
        request.headers["x-groupstore-origin"] = origin

    client = sites.forward.source.create_client()
    client.meta.events.register("before-sign.s3.PutObject", add_origin)
    for key in keys:
        client.put_object(Bucket=sites.forward.bucket, Key=key, Body=b"old")
    sites.check_convergence()
    sites.backward_proxy.is_partitioned = True
    updated = {"Bucket": sites.forward.bucket, "Key": "updated"}
    sites.backward.source_client.copy_object(
        **updated, CopySource=updated, MetadataDirective="REPLACE", Metadata={"state": "new"}
    )
    sites.backward.put_object("overwritten", b"new")
    sites.backward.delete_object("deleted")
    sites.backward.set_tag("tagged", "new")
    sites.backward.delete_object("recreated")
    sites.backward.put_object("recreated", b"new")
    sites.backward_proxy.is_partitioned = False
    expected = {"overwritten": b"new", "tagged": b"old", "recreated": b"new", "updated": b"old"}
    assert sites.check_convergence() == expected
    assert read_tag(sites.forward, "tagged") == "new"
    assert sites.forward.source_client.head_object(**updated)["Metadata"] == {"state": "new"}


def test_the_deletion_of_a_version_wins_over_an_earlier_write(sites):
    set_versioning(sites.forward.source_client, sites.forward.bucket, "Enabled")
    sites.forward.put_object("photo", b"first")
    version = put_version(sites.forward, "photo", b"second")
    sites.check_convergence()
    sites.backward_proxy.is_partitioned = True
    sites.backward.put_object("photo", b"other")
    time.sleep(ORDERING_DELAY_SECONDS)
    with sites.forward_proxy.delay_requests("PUT") as requests:
        sites.forward.source_client.delete_object(**version)
        wait_until(lambda: requests)
        sites.backward_proxy.is_partitioned = False
        sites.backward.wait_until_caught_up()
    assert sites.check_convergence() == {"photo": b"first"}


def test_a_resync_keeps_the_pending_tags_of_the_other_site(sites):
    sites.forward.put_object("photo", Tagging="album=trash")
    sites.check_convergence()
    sites.backward_proxy.is_partitioned = True
    sites.backward.set_tag("photo", "keep")
    sites.forward.start("--resync").wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    sites.check_convergence()
    assert read_tag(sites.forward, "photo") == "keep"


@pytest.mark.parametrize("is_failback", [False, True])
def test_an_expiry_spares_an_object_whose_tags_the_other_site_has_changed(sites, is_failback):
    """With `is_failback`, the tags arrive at the first site before it sends its expiries."""
    client, bucket = sites.forward.source_client, sites.forward.bucket
    sites.forward.put_object("copy", Tagging="album=trash")
    sites.backward.put_object("original", Tagging="album=trash")
    sites.forward.put_object("expired")
    sites.check_convergence()
    sites.backward.set_tag("expired", "trash")
    sites.check_convergence()
    sites.backward_proxy.is_partitioned = True
    sites.forward_proxy.is_partitioned = is_failback
    for key in ["copy", "original"]:
        sites.backward.set_tag(key, "keep")
    rule = {"Status": "Enabled", "Filter": {"Tag": {"Key": "album", "Value": "trash"}}}
    rule["Expiration"] = {"Date": "2020-01-01T00:00:00Z"}
    client.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
    )
    wait_until(lambda: not list_keys(client, bucket))
    if is_failback:
        sites.backward_proxy.is_partitioned = False
        sites.backward.wait_until_caught_up()
        sites.forward_proxy.is_partitioned = False
    else:
        sites.forward.wait_until_caught_up()
        sites.backward_proxy.is_partitioned = False
    assert set(sites.check_convergence()) == {"copy", "original"}


def test_a_recheck_during_an_outage_keeps_the_later_write_of_the_other_site(sites):
    forward, proxy = sites.forward, sites.forward_proxy
    # The refused fence, a DELETE, starts the rechecks. Another key's success makes a dead letter.
    proxy.refuse_requests(["PUT", "DELETE"], "photo", Refusal(500, "InternalError"))
    forward.put_object("photo", b"old")

    def has_dead_letter(feed):
        forward.put_object("other")
        return feed["dead_letter_count"]

    forward.source.wait_for_feed(forward.bucket, has_dead_letter)
    proxy.inspect_request = lambda request: None
    sites.check_convergence()
    proxy.is_partitioned = sites.backward_proxy.is_partitioned = True
    sites.backward.put_object("photo", b"new")
    forward.put_object("other")
    # Outlasts the next recheck, which follows the refusal after 2, 4, 8 or 16 s.
    forward.source.wait_for_feed(forward.bucket, lambda feed: feed["lag_seconds"] > 10)
    proxy.is_partitioned = False
    forward.wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    assert sites.check_convergence()["photo"] == b"new"


@pytest.mark.parametrize("keeps_deleted", [False, True])
def test_the_scan_of_the_way_back_revives_nothing(primary, secondary, keeps_deleted):
    with SiteProxy(secondary.manifest["endpoints"][0]) as proxy:
        forward = Replication(primary, secondary, proxy.url)
        forward.start(*["--keep-deleted"] if keeps_deleted else [])
        client, bucket = forward.source_client, forward.bucket
        set_versioning(client, bucket, "Enabled")
        forward.put_object("rolled back", b"good")
        versions = [put_version(forward, key, b"mistake") for key in ["rolled back", "removed"]]
        forward.wait_until_caught_up()
        proxy.is_partitioned = not keeps_deleted
        for version in versions:
            client.delete_object(**version)
        Replication(secondary, primary, bucket=bucket).start().wait_until_caught_up()
        proxy.is_partitioned = False
        forward.wait_until_caught_up()
        assert list_keys(client, bucket) == ["rolled back"]
        assert read_object(client, bucket, "rolled back") == b"good"


def test_a_marker_for_an_absent_key_deletes_nothing_at_the_target(primary, secondary):
    replication = Replication(primary, secondary).start()
    client, bucket = replication.destination_client, replication.bucket
    set_versioning(replication.source_client, bucket, "Enabled")
    client.put_object(Bucket=bucket, Key="photo", Body=b"only copy")
    time.sleep(ORDERING_DELAY_SECONDS)
    replication.delete_object("photo")
    replication.wait_until_caught_up()
    assert list_keys(client, bucket) == ["photo"]


def test_the_first_copy_gives_seeded_objects_their_tags_and_metadata(primary, secondary):
    replication = Replication(primary, secondary)
    options = {"tags": {"Tagging": "album=a"}, "metadata": {"Metadata": {"camera": "x"}}}
    for key, attributes in options.items():
        replication.put_object(key, b"photo", **attributes)
        time.sleep(ORDERING_DELAY_SECONDS)
        replication.destination_client.put_object(Bucket=replication.bucket, Key=key, Body=b"photo")
    replication.start().wait_until_caught_up()
    assert replication.list_differences("--metadata") == {}


def test_replicating_back_during_the_first_copy_keeps_the_originals(primary, secondary):
    with SiteProxy(secondary.manifest["endpoints"][0]) as proxy:
        forward = Replication(primary, secondary, proxy.url)
        options = {"photo-1": {"Tagging": "album=a"}, "photo-2": {"Metadata": {"camera": "x"}}}
        for key, attributes in options.items():
            forward.put_object(key, b"photo", **attributes)
            forward.destination_client.put_object(Bucket=forward.bucket, Key=key, Body=b"photo")
        expected_objects = forward.read_objects(forward.source_client)
        proxy.refuse_requests(["HEAD"], "/photo-", Refusal(503, "SlowDown"))
        forward.start()
        backward = Replication(secondary, primary, bucket=forward.bucket).start()
        backward.wait_until_caught_up()
        proxy.inspect_request = lambda request: None
        forward.check_convergence()
        backward.check_convergence()
        assert forward.read_objects(forward.source_client) == expected_objects


def test_an_expiry_deletes_a_seeded_object_whose_tags_were_replicated(primary, secondary):
    replication = Replication(primary, secondary)
    client, bucket = replication.source_client, replication.bucket
    replication.put_object("photo")
    replication.destination_client.put_object(Bucket=bucket, Key="photo")
    replication.start().wait_until_caught_up()
    replication.set_tag("photo", "trash")
    replication.wait_until_caught_up()
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    client.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
    )
    wait_until(lambda: not list_keys(client, bucket))
    assert replication.check_convergence() == {}


def test_new_tags_of_a_copy_from_format_4_are_replicated_back(primary, secondary):
    """A site of format 4 sends the origin of a write, and no timestamps."""
    backward = Replication(secondary, primary)
    target, first_client = {"Bucket": backward.bucket, "Key": "photo"}, primary.create_client()
    first_client.put_object(**target, Tagging="album=old")

    def send_with_origin(client, method_name, origin, **arguments):
        def add_origin(request, **_):
            request.headers["x-groupstore-origin"] = origin

        client.meta.events.register("before-sign.s3", add_origin)
        return getattr(client, method_name)(**target, **arguments)["ResponseMetadata"]

    headers = send_with_origin(primary.create_client(), "head_object", "0:0")["HTTPHeaders"]
    origin = headers["x-groupstore-origin"]
    send_with_origin(secondary.create_client(), "put_object", origin, Tagging="album=old")
    backward.set_tag("photo", "new")
    backward.start().check_convergence()
    assert read_tag(backward, "photo") == "new"


def test_a_restarted_replication_keeps_the_pending_metadata_of_the_other_site(sites):
    forward = sites.forward
    forward.put_object("photo")
    sites.check_convergence()
    target = {"Bucket": forward.bucket, "Key": "photo"}
    forward.source.read_json(
        "admin", "stop-replication", forward.bucket, "--target", forward.target
    )
    sites.backward_proxy.is_partitioned = True
    sites.backward.source_client.copy_object(
        **target, CopySource=target, MetadataDirective="REPLACE", Metadata={"state": "new"}
    )
    forward.start().wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    sites.check_convergence()
    assert forward.source_client.head_object(**target)["Metadata"] == {"state": "new"}


class RevivedObjectError(AssertionError):
    """The known issue itself, and no failure of a test's set-up."""


KNOWN_ISSUE = pytest.mark.xfail(raises=RevivedObjectError, strict=True, reason="known issue")


@pytest.mark.parametrize("is_partitioned", [False, pytest.param(True, marks=KNOWN_ISSUE)])
def test_a_write_of_a_stopped_replication_cannot_follow_the_next_one(
    primary, secondary, is_partitioned
):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        proxy.hold_next("PUT", is_silent=True)
        replication.put_object("photo")
        wait_until(lambda: proxy.held_request)
        replication.delete_object("photo")
        proxy.is_partitioned = is_partitioned
        start = time.monotonic()
        result = primary.run(
            "admin", "stop-replication", replication.bucket, "--target", replication.target
        )
        assert result.returncode == 0, result.stderr
        # A stop that takes 0.5 s may warn too, because an owner can have restarted.
        if is_partitioned or time.monotonic() - start < 0.5:
            assert ("may still apply a write" in result.stderr) == is_partitioned
        proxy.is_partitioned = False
        replication.start("--resync").wait_until_caught_up()
        proxy.forward_request(proxy.held_request)
        if list_keys(replication.destination_client, replication.bucket):
            raise RevivedObjectError("the delayed PUT has created the deleted key")
