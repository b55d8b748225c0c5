"""No error of the target makes a replication drop a change, or `compare` give up."""

import pytest
from replicated_bucket import Replication, replicate_through_proxy
from site_proxy import Refusal, SiteProxy

from local_cluster import wait_until
from s3_clients import list_keys

ALL_METHODS = ["DELETE", "GET", "HEAD", "POST", "PUT"]
MAINTENANCE_PAGE = Refusal(200)


def wait_for_failure(replication):
    return replication.source.wait_for_feed(
        replication.bucket, lambda feed: feed["error"] or feed["is_caught_up"]
    )


@pytest.mark.parametrize("hides_groupstore", [False, True])
@pytest.mark.parametrize(
    ("methods", "refusal"),
    [
        (ALL_METHODS, Refusal(400, "BadRequest")),
        (ALL_METHODS, Refusal(404)),
        (["DELETE"], MAINTENANCE_PAGE),
    ],
    ids=["400", "404", "200"],
)
def test_a_deletion_outlasts_the_answers_of_a_proxy(
    primary, secondary, hides_groupstore, methods, refusal
):
    with replicate_through_proxy(primary, secondary, hides_groupstore) as (replication, proxy):
        replication.put_object("photo")
        replication.wait_until_caught_up()
        proxy.refuse_requests(methods, "", refusal)
        replication.delete_object("photo")
        assert not wait_for_failure(replication)["is_caught_up"]
        proxy.inspect_request = lambda request: None
        assert replication.check_convergence() == {}


@pytest.mark.parametrize("methods_during_resync", [["DELETE"], ["HEAD", "DELETE"]])
def test_a_resync_keeps_the_dead_letter_of_a_deletion(primary, secondary, methods_during_resync):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        bucket, refusal = replication.bucket, Refusal(403, "AccessDenied")
        replication.put_object("photo")
        replication.wait_until_caught_up()

        def wait_with_successes(condition):
            """The successes of another key shorten the retries of the refused one."""

            def check_feed(feed):
                replication.put_object("other")
                return condition(feed)

            return primary.wait_for_feed(bucket, check_feed)

        proxy.refuse_requests(["DELETE"], "photo", refusal)
        replication.delete_object("photo")
        wait_with_successes(lambda feed: feed["dead_letter_count"])
        proxy.refuse_requests(methods_during_resync, "photo", refusal)
        replication.start("--resync")
        wait_with_successes(lambda feed: feed["is_scanning"])
        wait_with_successes(lambda feed: not feed["is_scanning"] and not feed["error"])
        proxy.inspect_request = lambda request: None
        primary.run("admin", "retry-dead-letters", bucket, "--target", replication.target)
        assert replication.check_convergence() == {"other": b""}


def test_a_write_with_the_previous_access_key_is_fenced(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        proxy.hold_next("PUT", is_silent=True)
        replication.put_object("photo")
        wait_until(lambda: proxy.held_request)
        replication.create_target("--replace")
        replication.delete_object("photo")
        replication.wait_until_caught_up()
        proxy.forward_request(proxy.held_request)
        assert replication.check_convergence() == {}


def test_compare_outlasts_a_deletion_between_its_requests(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        replication.put_object("photo")
        replication.wait_until_caught_up()

        def delete_before_tagging(request):
            if "tagging" in request.path:
                replication.destination_client.delete_object(Bucket=replication.bucket, Key="photo")

        proxy.inspect_request = delete_before_tagging
        assert replication.list_differences("--metadata") == {"photo": "missing_at_target"}


def test_a_store_without_request_ids_confirms_an_absence_with_its_error_code(primary, secondary):
    with SiteProxy(secondary.manifest["endpoints"][0], hides_groupstore=True) as proxy:
        proxy.hides_request_ids = True
        replication = Replication(primary, secondary, proxy.url).start()
        for key in ["kept", "deleted"]:
            replication.put_object(key)
        replication.wait_until_caught_up()
        proxy.refuse_requests(ALL_METHODS, "", Refusal(404))
        replication.delete_object("deleted")
        assert not wait_for_failure(replication)["is_caught_up"]
        proxy.inspect_request = lambda request: None
        assert replication.check_convergence() == {"kept": b""}


def test_a_maintenance_page_does_not_turn_an_echo_into_a_change(sites):
    forward, backward = sites.forward, sites.backward
    sites.backward_proxy.refuse_requests(ALL_METHODS, "", MAINTENANCE_PAGE)
    forward.put_object("photo")
    forward.wait_until_caught_up()
    assert wait_for_failure(backward)["error"]
    sites.forward_proxy.is_partitioned = True
    forward.delete_object("photo")
    sites.backward_proxy.inspect_request = lambda request: None
    backward.wait_until_caught_up()
    assert list_keys(forward.source_client, forward.bucket) == []


def test_a_refused_part_is_sent_again_within_its_upload(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        refused_paths = set()

        def refuse_first_attempt(request):
            # The path has the upload's ID.
            if "partNumber=2" in request.path and request.path not in refused_paths:
                refused_paths.add(request.path)
                return Refusal(503, "SlowDown")
            return None

        proxy.inspect_request = refuse_first_attempt
        replication.upload_parts("video", [bytes(5 << 20), b"end"])
        primary.wait_for_feed(replication.bucket, lambda x: x["is_caught_up"] or x["error"])
        assert replication.list_differences() == {} and len(refused_paths) == 1
