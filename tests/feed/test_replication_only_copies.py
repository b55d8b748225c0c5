"""Replication deletes and overwrites nothing of which the target has the only copy."""

import os
import random
import time
from pathlib import Path

import botocore.auth
import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication, post_fields, replicate_through_proxy, wait_for_recheck
from site_proxy import Refusal, SiteProxy
from webhook_receiver import WebhookReceiver, get_key, set_rules

from local_cluster import create_certificate, wait_until
from s3_clients import list_keys, list_versions, read_object, set_versioning


def test_a_restart_during_a_resync_keeps_the_objects_of_another_writer(primary, secondary):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        client.put_object(Bucket=bucket, Key="foreign")
        replication.wait_until_caught_up()
        proxy.refuse_requests(["HEAD"], "foreign", Refusal(503, "SlowDown"))
        replication.start("--resync")
        primary.wait_for_feed(bucket, lambda feed: feed["error"])
        replication.create_target("--replace")
        new_key, refuse = replication.key["access_key"], proxy.inspect_request
        proxy.inspect_request = lambda x: None if new_key in str(x.headers) else refuse(x)
        replication.wait_until_caught_up()
        # A recheck would start 2 s after the consumer's restart.
        time.sleep(3)
        replication.wait_until_caught_up()
        assert list_keys(client, bucket) == ["foreign"]


@pytest.mark.parametrize("held_method", ["PUT", "DELETE"])
def test_a_recheck_keeps_what_another_writer_has_stored(primary, secondary, held_method):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        proxy.hold_next(held_method)
        replication.put_object("photo", b"old")
        replication.wait_until_caught_up()
        replication.delete_object("photo")
        replication.wait_until_caught_up()
        client.put_object(Bucket=bucket, Key="photo", Body=b"new")
        wait_for_recheck(replication, proxy, "photo")
        assert list_keys(client, bucket) == ["photo"]


@pytest.mark.parametrize("hides_groupstore", [False, True])
def test_keep_deleted_leaves_a_deleted_version_at_the_target(primary, secondary, hides_groupstore):
    with replicate_through_proxy(primary, secondary, hides_groupstore) as (replication, proxy):
        replication.start("--keep-deleted")
        client, bucket = replication.source_client, replication.bucket
        set_versioning(client, bucket, "Enabled")

        def put_versions(key, *bodies):
            return [client.put_object(Bucket=bucket, Key=key, Body=x)["VersionId"] for x in bodies]

        version_ids = put_versions("emptied", b"oldest", b"middle", b"latest")
        put_versions("lagging", b"oldest")
        replication.wait_until_caught_up()
        proxy.is_partitioned = True
        latest_id = put_versions("lagging", b"middle", b"latest")[-1]
        client.delete_object(Bucket=bucket, Key="lagging", VersionId=latest_id)
        proxy.is_partitioned = False
        for version_id in reversed(version_ids):
            client.delete_object(Bucket=bucket, Key="emptied", VersionId=version_id)
            replication.wait_until_caught_up()
            replication.start("--keep-deleted", "--resync").wait_until_caught_up()
            assert read_object(replication.destination_client, bucket, "emptied") == b"latest"
        assert read_object(replication.destination_client, bucket, "lagging") == b"middle"


def test_no_deletion_follows_the_command_that_adds_keep_deleted(primary, secondary):
    """A gateway reads the new rule within 0.45 s, so each round races with that."""
    for _ in range(4):
        with replicate_through_proxy(primary, secondary) as (replication, proxy):
            replication.put_object("photo")
            replication.wait_until_caught_up()
            with proxy.delay_requests("HEAD") as requests:
                replication.set_tag("photo", "new")
                wait_until(lambda: requests)
                proxy.inspect_request = lambda request: None
                replication.start("--keep-deleted")
                replication.delete_object("photo")
            replication.wait_until_caught_up()
            assert list_keys(replication.destination_client, replication.bucket) == ["photo"]


def test_no_deletion_follows_the_command_that_stops_the_replication(primary, secondary):
    """A gateway notices the stop within 0.45 s, so each round races with that."""
    buckets = []
    with SiteProxy(secondary.manifest["endpoints"][0]) as proxy:
        for _ in range(4):
            replication = Replication(primary, secondary, proxy.url).start()
            buckets.append(bucket := replication.bucket)
            replication.put_object("photo")
            replication.wait_until_caught_up()
            with proxy.delay_requests("HEAD") as requests:
                replication.set_tag("photo", "new")
                wait_until(lambda: requests)
                proxy.inspect_request = lambda request: None
                primary.read_json(
                    "admin", "stop-replication", bucket, "--target", replication.target
                )
                replication.delete_object("photo")
        # A stopped replication has no status that shows the end of its requests.
        time.sleep(4)
    for bucket in buckets:
        assert list_keys(replication.destination_client, bucket) == ["photo"]


def corrupt_storage_files(cluster):
    for node in cluster.list_nodes("storage"):
        for path in Path(node["data_directory"]).rglob("*"):
            if path.is_file() and (size := path.stat().st_size) > 100_000:
                with path.open("r+b") as file:
                    for offset in range(30_000, min(size - 8, 1_200_000), 10_000):
                        os.pwrite(file.fileno(), b"damaged!", offset)


@pytest.mark.parametrize("hides_groupstore", [False, True])
def test_a_resync_keeps_the_copies_of_unreadable_objects(tmp_path, secondary, hides_groupstore):
    with (
        FeedCluster(tmp_path) as source,
        replicate_through_proxy(source, secondary, hides_groupstore) as (forward, _),
    ):
        client, bucket, generator = forward.source_client, forward.bucket, random.Random(1)
        set_versioning(client, bucket, "Enabled")
        bodies = {f"photo-{number}": generator.randbytes(60_000) for number in range(20)}
        for key in list(bodies)[::2]:
            forward.put_object(key)
        for key, body in bodies.items():
            forward.put_object(key, body)
        forward.wait_until_caught_up()
        corrupt_storage_files(source)
        result = source.run("admin", "remove-unreadable", "--read-data", "--accept-data-loss")
        assert result.returncode == 0, result.stderr
        assert set(forward.list_differences().values()) == {"only_at_target", "content"}

        forward.start("--resync").wait_until_caught_up()
        copies = forward.read_objects(forward.destination_client)
        assert [key for key in bodies if copies.get(key, {}).get("Body") != bodies[key]] == []
        Replication(secondary, source, bucket=bucket).start().wait_until_caught_up()
        assert forward.list_differences() == {}


def test_only_a_later_write_replaces_an_object_with_a_customer_key(tmp_path, monkeypatch):
    certificate_file, key_file = create_certificate(tmp_path)
    options = f"--gateway-args=--tls-certificate-file={certificate_file} --tls-key-file={key_file}"
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    encryption = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
    with (
        FeedCluster(tmp_path / "source") as source,
        FeedCluster(tmp_path / "target", options) as target,
    ):
        trust = [f"--ca-file={certificate_file}"]
        replication = Replication(source, target, target_options=trust).start()
        client, bucket = replication.destination_client, replication.bucket
        replication.put_object("kept", b"old")
        replication.wait_until_caught_up()
        for key in ["kept", "replaced"]:
            client.put_object(Bucket=bucket, Key=key, Body=b"secret", **encryption)
        assert replication.list_differences() == {"kept": "content", "replaced": "only_at_target"}
        replication.put_object("replaced", b"new")
        replication.start("--resync", "--prune").wait_until_caught_up()
        assert read_object(client, bucket, "replaced") == b"new"
        response = client.get_object(Bucket=bucket, Key="kept", **encryption)
        assert response["Body"].read() == b"secret"


def test_a_prune_keeps_an_object_whose_metadata_is_not_utf_8(primary, secondary, monkeypatch):
    replication = Replication(primary, secondary).start()
    client, bucket = replication.destination_client, replication.bucket
    replication.put_object("photo", b"old")
    replication.wait_until_caught_up()
    # botocore signs only UTF-8, and the signature must cover the Latin-1 that is sent.
    compute_sha256 = botocore.auth.sha256
    monkeypatch.setattr(
        botocore.auth, "sha256", lambda x=b"": compute_sha256(x.replace("ü".encode(), b"\xfc"))
    )

    def add_metadata(request, **_):
        request.headers["x-amz-meta-city"] = "Zürich"

    def encode_metadata(request, **_):
        request.headers["x-amz-meta-city"] = b"Z\xfcrich"

    writer = secondary.create_client()
    writer.meta.events.register("before-sign.s3.PutObject", add_metadata)
    writer.meta.events.register("before-send.s3.PutObject", encode_metadata)
    writer.put_object(Bucket=bucket, Key="photo", Body=b"only copy")
    replication.start("--resync", "--prune").wait_until_caught_up()
    assert read_object(client, bucket, "photo") == b"only copy"


def test_a_prune_keeps_the_objects_that_no_request_head_can_carry(primary, secondary):
    forward = Replication(primary, secondary)
    backward = Replication(secondary, primary, bucket=forward.bucket)
    client, bucket = forward.destination_client, forward.bucket
    forward.put_object("overwritten", b"old")
    for key in ["fields", "overwritten"]:
        post_fields(backward, key, {f"x-amz-meta-{number:x}": "x" for number in range(100)})
    for key in ["tags", "plain"]:
        backward.put_object(key)
    tags = [{"Key": f"{number}{'写' * 127}", "Value": "真" * 256} for number in range(10)]
    client.put_object_tagging(Bucket=bucket, Key="tags", Tagging={"TagSet": tags})
    forward.start().start("--resync", "--prune").wait_until_caught_up()
    expected = {"fields": "only_at_target", "overwritten": "content", "tags": "only_at_target"}
    assert forward.list_differences() == expected


def test_a_rewrite_of_the_same_bytes_renews_the_copy_at_another_store(primary, secondary):
    """Otherwise a lifecycle rule of the target counts the days from the first write."""
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        set_versioning(client, bucket, "Enabled")
        replication.put_object("photo")
        replication.wait_until_caught_up()
        old_date = "Wed, 01 Jan 2020 00:00:00 GMT"
        proxy.rewrite_header = lambda name, value: old_date if name == "last-modified" else value
        replication.put_object("photo")
        replication.wait_until_caught_up()
        assert len(list_versions(client, bucket)) > 1


@pytest.mark.parametrize("is_versioned", [False, True])
def test_the_deletion_of_an_unreadable_key_reaches_the_target(tmp_path, secondary, is_versioned):
    with FeedCluster(tmp_path) as source:
        replication, generator = Replication(source, secondary).start(), random.Random(1)
        if is_versioned:
            set_versioning(replication.source_client, replication.bucket, "Enabled")
        keys = [f"photo-{number}" for number in range(20)]
        for key in keys:
            replication.put_object(key, generator.randbytes(60_000))
        replication.wait_until_caught_up()
        corrupt_storage_files(source)
        result = source.run("admin", "remove-unreadable", "--read-data", "--accept-data-loss")
        assert result.returncode == 0, result.stderr
        assert "only_at_target" in replication.list_differences().values()
        for key in keys:
            replication.delete_object(key)
        assert replication.check_convergence() == {}


def test_the_removal_of_an_unreadable_object_has_an_event_that_is_no_deletion(tmp_path):
    with FeedCluster(tmp_path) as cluster, WebhookReceiver() as receiver:
        client, bucket, generator = (
            cluster.create_client(),
            cluster.create_bucket(),
            random.Random(1),
        )
        keys = {f"photo-{number}" for number in range(20)}
        for key in sorted(keys):
            client.put_object(Bucket=bucket, Key=key, Body=generator.randbytes(60_000))
        receiver.create_target(cluster)
        name = "ReducedRedundancyLostObject"
        set_rules(client, bucket, receiver.create_rule("s3:ObjectRemoved:*", f"s3:{name}"))
        corrupt_storage_files(cluster)
        result = cluster.run("admin", "remove-unreadable", "--read-data", "--accept-data-loss")
        assert result.returncode == 0, result.stderr
        lost_keys = keys - set(list_keys(client, bucket))
        cluster.wait_until_caught_up(bucket)
        events = sorted((get_key(x), x["eventName"]) for x in receiver.list_records())
        assert events and events == [(key, name) for key in sorted(lost_keys)]


def test_an_erasure_of_unreadable_keys_reaches_the_target(tmp_path, secondary):
    with FeedCluster(tmp_path) as source:
        replication, generator = Replication(source, secondary).start(), random.Random(1)
        keys = [f"{user}/{number}" for number in range(10) for user in ["alice", "dave"]]
        for key in keys:
            replication.put_object(key, generator.randbytes(60_000))
        replication.wait_until_caught_up()
        corrupt_storage_files(source)
        result = source.run("admin", "remove-unreadable", "--read-data", "--accept-data-loss")
        assert result.returncode == 0, result.stderr
        assert {key.split("/")[0] for key in replication.list_differences()} == {"alice", "dave"}
        source.read_json("admin", "erase", f"{replication.bucket}/alice/")
        replication.wait_until_caught_up()
        assert list_keys(replication.destination_client, replication.bucket) == keys[1::2]


@pytest.mark.parametrize("attributes", [{"Metadata": {"owner": "other"}}, {"Tagging": "a=b"}])
def test_a_recheck_keeps_the_bytes_of_a_late_write_with_other_attributes(
    primary, secondary, attributes
):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        proxy.hold_next("PUT")
        replication.put_object("photo", b"same")
        replication.wait_until_caught_up()
        replication.delete_object("photo")
        replication.wait_until_caught_up()
        client.put_object(Bucket=bucket, Key="photo", Body=b"same", **attributes)
        wait_for_recheck(replication, proxy, "photo")
        assert list_keys(client, bucket) == ["photo"]


class LostObjectError(AssertionError):
    """The known issue itself, and no failure of a test's set-up."""


@pytest.mark.xfail(raises=LostObjectError, strict=True, reason="known issue")
def test_a_recheck_keeps_another_writers_object_with_the_bytes_of_a_late_write(primary, secondary):
    """Only MinIO keeps a marker, so here this object equals the late write in every way."""
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        proxy.hold_next("PUT")
        replication.put_object("photo", b"same")
        replication.wait_until_caught_up()
        replication.delete_object("photo")
        replication.wait_until_caught_up()
        client.put_object(Bucket=bucket, Key="photo", Body=b"same")
        for _ in range(2):
            wait_for_recheck(replication, proxy, "photo")
        if not list_keys(client, bucket):
            raise LostObjectError("the recheck has deleted the object")
