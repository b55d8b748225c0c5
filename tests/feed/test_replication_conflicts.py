"""Deletions reach objects that the replication did not write, and crossing changes converge."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication
from site_proxy import SiteProxy

from local_cluster import create_certificate, wait_until
from s3_clients import list_keys, list_versions, set_versioning


def expire_all_objects(replication):
    client, bucket = replication.source_client, replication.bucket
    rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}
    client.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
    )
    wait_until(lambda: not list_keys(client, bucket))
    return replication.wait_until_caught_up()


@pytest.mark.parametrize("is_versioned", [False, True])
def test_an_expiry_deletes_the_copy_that_the_target_already_had(primary, secondary, is_versioned):
    replication = Replication(primary, secondary)
    client, bucket = replication.destination_client, replication.bucket
    if is_versioned:
        set_versioning(replication.source_client, bucket, "Enabled")
    for key in ["earlier", "uploaded after the start"]:
        client.put_object(Bucket=bucket, Key=key, Body=b"photo")
    for key in ["earlier", "later", "later with other bytes", "written again"]:
        replication.put_object(key, b"photo")
    client.put_object(Bucket=bucket, Key="later", Body=b"photo")
    client.put_object(Bucket=bucket, Key="later with other bytes", Body=b"edited")
    replication.start().wait_until_caught_up()
    replication.put_object("uploaded after the start", b"photo")
    replication.wait_until_caught_up()
    client.put_object(Bucket=bucket, Key="written again", Body=b"photo")
    feed = expire_all_objects(replication)
    assert list_keys(client, bucket) == ["later with other bytes", "written again"]
    assert feed["skipped_count"] == 1 and "written again" in feed["last_skip_reason"]


@pytest.mark.parametrize("is_versioned", [False, True])
def test_an_expiry_deletes_the_original_at_the_other_site(sites, is_versioned):
    if is_versioned:
        set_versioning(sites.forward.source_client, sites.forward.bucket, "Enabled")
    sites.backward.put_object("photo", b"from the second site")
    sites.check_convergence()
    expire_all_objects(sites.forward)
    assert sites.check_convergence() == {}


def test_encryption_with_a_customer_key_deletes_the_plaintext_replica(tmp_path, monkeypatch):
    certificate_file, key_file = create_certificate(tmp_path)
    options = f"--gateway-args=--tls-certificate-file={certificate_file} --tls-key-file={key_file}"
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    encryption = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
    with (
        FeedCluster(tmp_path / "first", options) as first,
        FeedCluster(tmp_path / "second", options) as second,
    ):
        trust = [f"--ca-file={certificate_file}"]
        forward = Replication(first, second, target_options=trust).start()
        backward = Replication(second, first, bucket=forward.bucket, target_options=trust).start()
        for key in ["copied", "overwritten"]:
            forward.put_object(key, b"plaintext")
        backward.put_object("from the second site", b"plaintext")
        backward.wait_until_caught_up()
        forward.check_convergence()
        for key in ["overwritten", "from the second site"]:
            forward.put_object(key, b"secret", **encryption)
        source = {"Bucket": forward.bucket, "Key": "copied"}
        forward.source_client.copy_object(**source, CopySource=source, **encryption)
        assert "SSE-C" in forward.wait_until_caught_up()["last_skip_reason"]
        assert list_keys(forward.destination_client, forward.bucket) == []
        assert backward.wait_until_caught_up()["skipped_count"] == 0

        # The first site has the only copies.
        assert (
            "SSE-C"
            in backward.start("--resync", "--prune").wait_until_caught_up()["last_skip_reason"]
        )
        assert len(list_keys(forward.source_client, forward.bucket)) == 3


def test_a_write_that_crosses_a_later_deletion_is_deleted_at_both_sites(sites):
    with sites.backward_proxy.delay_requests("DELETE") as deletions:
        with sites.forward_proxy.delay_requests("PUT") as writes:
            sites.forward.put_object("photo", b"earlier")
            wait_until(lambda: writes)
            sites.backward_proxy.is_partitioned = True
            sites.backward.put_object("photo", b"later")
            sites.backward.delete_object("photo")
            sites.backward_proxy.is_partitioned = False
            wait_until(lambda: deletions)
        sites.forward.wait_until_caught_up()
    assert sites.check_convergence() == {}


@pytest.mark.parametrize("is_versioned", [False, True])
def test_a_pending_write_does_not_undo_a_later_pending_deletion(sites, is_versioned):
    if is_versioned:
        set_versioning(sites.backward.source_client, sites.backward.bucket, "Enabled")
    for key in ["deleted last", "written last"]:
        sites.forward.put_object(key, b"first")
    sites.check_convergence()
    sites.forward_proxy.is_partitioned = sites.backward_proxy.is_partitioned = True
    sites.forward.put_object("deleted last", b"second")
    sites.backward.delete_object("written last")
    # Changes within one millisecond have no order.
    time.sleep(0.01)
    sites.backward.delete_object("deleted last")
    sites.forward.put_object("written last", b"second")
    sites.forward_proxy.is_partitioned = False
    sites.forward.wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    assert sites.check_convergence() == {"written last": b"second"}


def test_a_deletion_in_transit_spares_a_later_write_of_the_same_bytes(sites):
    sites.forward.put_object("photo", b"same")
    sites.check_convergence()
    with sites.backward_proxy.delay_requests("DELETE") as requests:
        sites.backward.delete_object("photo")
        wait_until(lambda: requests)
        # Last-Modified counts seconds.
        time.sleep(1)
        sites.forward_proxy.is_partitioned = True
        sites.forward.put_object("photo", b"same")
    sites.backward.wait_until_caught_up()
    sites.forward_proxy.is_partitioned = False
    assert sites.check_convergence() == {"photo": b"same"}


def test_changes_of_tags_that_cross_leave_the_sites_equal(sites):
    sites.forward.put_object("photo")
    sites.check_convergence()
    with (
        sites.forward_proxy.delay_requests("PUT") as forward_requests,
        sites.backward_proxy.delay_requests("PUT") as backward_requests,
    ):
        sites.forward.set_tag("photo", "first")
        wait_until(lambda: forward_requests)
        sites.backward.set_tag("photo", "second")
        wait_until(lambda: backward_requests)
    sites.check_convergence()


def test_the_first_scan_of_the_way_back_keeps_a_pending_change_of_tags(primary, secondary):
    forward = Replication(primary, secondary)
    with SiteProxy(primary.manifest["endpoints"][0]) as proxy:
        backward = Replication(secondary, primary, proxy.url, forward.bucket).start()
        backward.put_object("photo")
        backward.wait_until_caught_up()
        proxy.is_partitioned = True
        backward.set_tag("photo", "new")
        forward.start().wait_until_caught_up()
        proxy.is_partitioned = False
        backward.check_convergence()
        tagging = forward.source_client.get_object_tagging(Bucket=forward.bucket, Key="photo")
        assert tagging["TagSet"] == [{"Key": "album", "Value": "new"}]


def test_a_deletion_that_is_on_its_way_counts_as_no_skipped_object(sites):
    forward, backward = sites.forward, sites.backward
    sites.forward_proxy.is_partitioned = True
    forward.put_object("photo", b"first")
    backward.put_object("photo", b"second")
    backward.wait_until_caught_up()
    sites.backward_proxy.is_partitioned = True
    backward.delete_object("photo")
    sites.forward_proxy.is_partitioned = False
    forward.wait_until_caught_up()
    sites.backward_proxy.is_partitioned = False
    assert sites.check_convergence() == {}
    assert forward.wait_until_caught_up()["skipped_count"] == 0


def test_the_later_write_wins_after_the_deletion_of_many_versions(sites):
    forward, backward = sites.forward, sites.backward
    client, bucket = forward.source_client, forward.bucket
    set_versioning(client, bucket, "Enabled")
    sites.forward_proxy.is_partitioned = sites.backward_proxy.is_partitioned = True
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(forward.put_object, ["photo"] * 600))
    versions = [{"Key": key, "VersionId": value} for key, value in list_versions(client, bucket)]
    client.delete_objects(Bucket=bucket, Delete={"Objects": versions, "Quiet": True})
    forward.put_object("photo", b"earlier")
    time.sleep(0.05)
    backward.put_object("photo", b"later")
    sites.forward_proxy.is_partitioned = sites.backward_proxy.is_partitioned = False
    assert sites.check_convergence() == {"photo": b"later"}
