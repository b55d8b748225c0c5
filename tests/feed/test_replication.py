"""Replication from one groupstore cluster to another."""

import io
import itertools
import json
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from boto3.s3.transfer import TransferConfig
from feed_cluster import FeedCluster
from replicated_bucket import Replication, replicate_through_proxy
from site_proxy import SiteProxy

from local_cluster import create_certificate, wait_until
from s3_clients import list_keys, read_object


def test_existing_objects_and_later_changes_arrive_with_their_metadata(primary, secondary):
    replication = Replication(primary, secondary)
    client, bucket, generator = replication.source_client, replication.bucket, random.Random(1)
    attributes = {"Metadata": {"camera": "x 100"}, "Tagging": "album=a%20b%2B&year=2026"}
    attributes |= {"ContentType": "image/jpeg", "CacheControl": "max-age=60"}
    keys = ["plain", "a b+c%2F?é&#", "dots/../and/./", "/leading//slashes"]

    def write_objects(prefix):
        for key in keys:
            replication.put_object(prefix + key, key.encode(), **attributes)
        replication.put_object(f"{prefix}empty", ContentEncoding="gzip")
        replication.put_object(f"{prefix}long", generator.randbytes(9 << 20))
        config = TransferConfig(multipart_threshold=5 << 20, multipart_chunksize=5 << 20)
        body = io.BytesIO(generator.randbytes(11 << 20))
        client.upload_fileobj(body, bucket, f"{prefix}parts", attributes, Config=config)

    write_objects("")
    for number in range(600):
        replication.put_object(f"many/{number}")
    assert len(replication.list_differences()) == 607
    replication.start()
    write_objects("later/")
    replication.wait_until_caught_up()
    client.put_object_tagging(
        Bucket=bucket, Key="parts", Tagging={"TagSet": [{"Key": "k", "Value": ""}]}
    )
    client.delete_object_tagging(Bucket=bucket, Key=keys[1])
    source = {"Bucket": bucket, "Key": "plain"}
    client.copy_object(
        **source, CopySource=source, MetadataDirective="REPLACE", Metadata={"a": "b"}
    )
    replication.wait_until_caught_up()
    assert replication.list_differences("--metadata") == {}
    objects = [{"Key": f"many/{number}"} for number in range(600)]
    client.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert len(replication.check_convergence()) == 14


def test_compare_names_each_difference_and_resync_repairs_them(primary, secondary):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, _):
        for key in ["changed", "removed", "tagged", "equal"]:
            replication.put_object(key, b"original")
        replication.wait_until_caught_up()
        client, bucket = replication.destination_client, replication.bucket
        client.put_object(Bucket=bucket, Key="changed", Body=b"modified")
        client.delete_object(Bucket=bucket, Key="removed")
        client.put_object(Bucket=bucket, Key="tagged", Body=b"original", Tagging="a=b")
        client.put_object(Bucket=bucket, Key="added")
        expected = {"changed": "content", "removed": "missing_at_target", "added": "only_at_target"}
        assert replication.list_differences() == expected
        assert replication.list_differences("--metadata") == expected | {"tagged": "metadata"}
        # This store does not tell whether it got the additional key from the replication.
        replication.start("--resync")
        assert "--prune" in replication.wait_until_caught_up()["last_skip_reason"]
        assert replication.list_differences("--metadata") == {"added": "only_at_target"}
        replication.start("--resync", "--prune")
        wait_until(lambda: not replication.list_differences("--metadata"))


def test_deletions_can_be_kept_and_the_current_version_is_the_copy(primary, secondary):
    replication = Replication(primary, secondary).start()
    client, bucket = replication.source_client, replication.bucket
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    replication.put_object("photo", b"first")
    version_id = client.put_object(Bucket=bucket, Key="photo", Body=b"second")["VersionId"]
    assert replication.check_convergence() == {"photo": b"second"}
    client.delete_object(Bucket=bucket, Key="photo", VersionId=version_id)
    assert replication.check_convergence() == {"photo": b"first"}
    replication.start("--keep-deleted")
    replication.delete_object("photo")
    replication.wait_until_caught_up()
    assert read_object(replication.destination_client, bucket, "photo") == b"first"
    arguments = ["admin", "replicate", bucket, "--target", replication.target]
    assert "--keep-deleted" in primary.read_error(*arguments)


def test_a_reclamation_hold_pauses_the_replication(primary, secondary):
    """A restore sets the hold, because its index may be older than the target."""
    replication = Replication(primary, secondary).start()
    assert primary.run("admin", "hold-reclamation", "restore").returncode == 0
    try:
        # A gateway learns of the hold with its next heartbeat, so the first writes may pass.
        def is_paused():
            replication.put_object(str(uuid.uuid4()))
            return "paused" in primary.run("status").stdout

        wait_until(is_paused)
        assert "missing_at_target" in replication.list_differences().values()
    finally:
        assert primary.run("admin", "release-reclamation").returncode == 0
    replication.check_convergence()


def test_a_missing_bucket_and_the_bucket_itself_are_refused(primary, secondary):
    replication = Replication(primary, secondary)
    arguments = ["admin", "replicate", replication.bucket, "--target", replication.target]
    assert "absent" in primary.read_error(*arguments, "--target-bucket", "absent")
    assert replication.key["secret_key"] not in primary.run("admin", "list-targets").stdout
    loop = Replication(primary, primary)
    assert "itself" in primary.read_error(
        "admin", "replicate", loop.bucket, "--target", loop.target
    )


@pytest.mark.parametrize(
    ("hides_groupstore", "held_method", "first_body", "held_body", "last_body"),
    [
        (False, "PUT", None, b"old", None),
        (False, "PUT", b"same", b"old", b"same"),
        (False, "DELETE", b"same", None, b"same"),
        (True, "PUT", None, b"old", b"new"),
        (True, "PUT", b"first", b"old", b"new"),
        (True, "DELETE", b"first", None, b"new"),
    ],
)
def test_a_delayed_request_does_not_replace_a_newer_write(
    primary, secondary, hides_groupstore, held_method, first_body, held_body, last_body
):
    with replicate_through_proxy(primary, secondary, hides_groupstore) as (replication, proxy):

        def write_and_replicate(body):
            if body is None:
                replication.delete_object("photo")
            else:
                replication.put_object("photo", body)
            return replication.check_convergence()

        write_and_replicate(first_body)
        proxy.hold_next(held_method)
        write_and_replicate(held_body)
        expected = write_and_replicate(last_body)
        proxy.forward_request(proxy.held_request)
        assert replication.check_convergence() == expected


def test_a_late_write_that_another_store_cannot_refuse_is_undone(primary, secondary):
    with replicate_through_proxy(primary, secondary, hides_groupstore=True) as (replication, proxy):
        proxy.hold_next("PUT")
        replication.put_object("photo")
        replication.check_convergence()
        replication.delete_object("photo")
        replication.check_convergence()
        assert proxy.forward_request(proxy.held_request)[0].status == 200
        wait_until(lambda: not replication.list_differences(), timeout_seconds=300)


def test_the_write_of_a_paused_owner_cannot_bring_back_a_deleted_object(tmp_path, secondary):
    with (
        FeedCluster(tmp_path, "--shards=1") as source,
        replicate_through_proxy(source, secondary) as (replication, proxy),
    ):
        # One of the two gateways owns the shard. Pausing the other one changes nothing.
        for paused_index, gateway in enumerate(source.list_nodes("gateway")):
            proxy.hold_next("PUT", is_silent=True)
            replication.put_object("photo", b"old")
            wait_until(lambda: proxy.held_request)
            with source.pause_node(gateway):
                replication.source_client = source.create_client(1 - paused_index)
                replication.delete_object("photo")
                replication.wait_until_caught_up()
            proxy.forward_request(proxy.held_request)
            assert replication.check_convergence() == {}


def test_replication_converges_while_nodes_and_the_network_fail(tmp_path):
    with (
        FeedCluster(tmp_path / "source", "--gateways=3") as source,
        FeedCluster(tmp_path / "destination") as destination,
        replicate_through_proxy(source, destination) as (replication, proxy),
    ):
        keys, is_stopped = [f"photo-{number}" for number in range(16)], threading.Event()
        written, observed = dict.fromkeys(keys, 0), dict.fromkeys(keys, 0)

        def write_versions(own_keys):
            for number in itertools.takewhile(
                lambda _: not is_stopped.wait(0.02), itertools.count(1)
            ):
                for key in own_keys:
                    replication.put_object(key, b"%d" % number)
                    written[key] = number
                replication.put_object(f"temporary/{own_keys[0]}/{number}")
                replication.delete_object(f"temporary/{own_keys[0]}/{number - 1}")

        def observe_replicas():
            while not is_stopped.wait(0.02):
                client = replication.destination_client
                for key in list_keys(client, replication.bucket, Prefix="photo"):
                    number = int(read_object(client, replication.bucket, key))
                    assert number >= observed[key], f"key={key} went back"
                    observed[key] = number

        def wait_for_progress():
            minimum = dict(written)
            wait_until(
                lambda: all(observed[x] > minimum[x] for x in keys) or any(x.done() for x in jobs)
            )

        gateways = source.list_nodes("gateway")
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(write_versions, keys[index::2]) for index in range(2)]
            jobs.append(pool.submit(observe_replicas))
            try:
                wait_for_progress()
                with source.pause_node(gateways[1]):
                    wait_for_progress()
                proxy.is_partitioned = True
                source.wait_for_feed(
                    replication.bucket, lambda x: x["error"] and x["lag_seconds"] > 2
                )
                source.kill_nodes([gateways[2], source.list_nodes("index")[0]])
                proxy.is_partitioned = False
                wait_for_progress()
                destination.kill_nodes([destination.list_nodes(x)[0] for x in ("index", "storage")])
                wait_for_progress()
            finally:
                is_stopped.set()
                for job in jobs:
                    job.result()
        assert len(replication.check_convergence()) == len(keys) + 2


def test_an_outage_beyond_the_retention_is_followed_by_a_resynchronization(tmp_path, secondary):
    with (
        FeedCluster(tmp_path, "--shards=2", "--gateway-args=--feed-retention=1s") as source,
        replicate_through_proxy(source, secondary) as (replication, proxy),
    ):
        for number in range(10):
            replication.put_object(f"old/{number}", b"first")
        replication.check_convergence()
        replication.destination_client.put_object(Bucket=replication.bucket, Key="foreign")
        proxy.is_partitioned = True
        # More keys than a consumer takes into its window, so that the changes below stay unread.
        for number in range(700):
            replication.put_object(f"new/{number}")
        for number in range(5):
            replication.delete_object(f"old/{number}")
            replication.put_object(f"old/{number + 5}", b"second")
        status = source.wait_for_feed(
            replication.bucket, lambda x: x["has_gap"] and x["lag_seconds"] > 8
        )
        assert status["error"]
        proxy.is_partitioned = False
        wait_until(lambda: replication.list_differences() == {"foreign": "only_at_target"})
        status = replication.wait_until_caught_up()
        assert status["gap_count"] > 0 and "only the target has it" in status["last_skip_reason"]


def test_two_sites_replicate_to_each_other_without_a_loop(primary, secondary):
    with SiteProxy(primary.manifest["endpoints"][0]) as proxy:
        forward = Replication(primary, secondary).start()
        backward = Replication(secondary, primary, proxy.url, forward.bucket).start()
        backward.wait_until_caught_up()
        forward.put_object("deleted", b"first")
        forward.wait_until_caught_up()
        # The echo of this deletion would remove the object that follows it.
        proxy.is_partitioned = True
        forward.delete_object("deleted")
        forward.wait_until_caught_up()
        forward.put_object("deleted", b"second")
        proxy.is_partitioned = False
        backward.wait_until_caught_up()
        assert forward.check_convergence() == {"deleted": b"second"}
        backward.wait_until_caught_up()
        assert {method for method, _ in proxy.forwarded_requests} == {"HEAD"}

        # Of two writes at different sites, the later one wins, though the earlier one arrives last.
        proxy.is_partitioned = True
        backward.put_object("contested", b"earlier")
        backward.put_object("from the second site", b"text")
        forward.put_object("contested", b"later")
        forward.wait_until_caught_up()
        proxy.is_partitioned = False
        assert backward.check_convergence()["contested"] == b"later"


def test_a_change_that_writes_no_object_keeps_the_later_write_of_the_target(primary, secondary):
    replication = Replication(primary, secondary).start()
    client, bucket = replication.source_client, replication.bucket
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    tags = {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}}
    changes = {
        "noncurrent-deletion": lambda key, old: client.delete_object(**key, **old),
        "noncurrent-tags": lambda key, old: client.put_object_tagging(**key, **old, **tags),
        "current-tags": lambda key, _: client.put_object_tagging(**key, **tags),
        "acl": lambda key, _: client.put_object_acl(**key, ACL="private"),
    }
    for name, apply_change in changes.items():
        key = {"Bucket": bucket, "Key": name}
        old = {"VersionId": client.put_object(**key, Body=b"first")["VersionId"]}
        client.put_object(**key, Body=b"second")
        replication.wait_until_caught_up()
        replication.destination_client.put_object(**key, Body=b"newest")
        apply_change(key, old)
        replication.wait_until_caught_up()
        assert read_object(replication.destination_client, bucket, name) == b"newest", name

    replication.put_object("expired/copy")
    replication.put_object("expired/overwritten")
    replication.wait_until_caught_up()
    replication.destination_client.put_object(Bucket=bucket, Key="expired/overwritten")
    rule = {"Status": "Enabled", "Filter": {"Prefix": "expired/"}}
    rule["Expiration"] = {"Date": "2020-01-01T00:00:00Z"}
    client.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
    )
    wait_until(lambda: not list_keys(client, bucket, Prefix="expired/"))
    replication.wait_until_caught_up()
    remaining_keys = list_keys(replication.destination_client, bucket, Prefix="expired/")
    assert remaining_keys == ["expired/overwritten"]


def test_a_failover_and_the_way_back(tmp_path, secondary):
    """Follows docs/replication.md."""
    with FeedCluster(tmp_path) as first, SiteProxy(secondary.manifest["endpoints"][0]) as proxy:
        forward = Replication(first, secondary, proxy.url).start()
        backward = Replication(secondary, first, bucket=forward.bucket).start()
        for key in ["kept", "deleted", "overwritten"]:
            forward.put_object(key, b"replicated")
        forward.wait_until_caught_up()
        proxy.is_partitioned = True
        for key in ["deleted", "overwritten", "stranded"]:
            forward.put_object(key, b"not replicated")
        first.kill_nodes(first.list_nodes())

        secondary.read_json("admin", "revoke-key", forward.key["access_key"])
        backward.put_object("overwritten", b"after the failover")
        backward.put_object("added", b"after the failover")
        backward.delete_object("deleted")

        proxy.is_partitioned = False
        for node in first.list_nodes():
            first.restart_node(node)
        backward.wait_until_caught_up()
        forward.create_target("--replace")
        assert forward.check_convergence() == {
            "kept": b"replicated",
            "stranded": b"not replicated",
            "overwritten": b"after the failover",
            "added": b"after the failover",
        }
        secondary.read_json(
            "admin", "stop-replication", forward.bucket, "--target", backward.target
        )


def test_https_needs_a_trusted_certificate_and_sse_c_objects_are_reported(tmp_path, monkeypatch):
    certificate_file, key_file = create_certificate(tmp_path)
    tls_options = f"--gateway-args=--tls-certificate-file={certificate_file}"
    tls_options += f" --tls-key-file={key_file}"
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    with FeedCluster(tmp_path / "cluster", tls_options) as cluster:
        client = cluster.create_client()
        for bucket in ["photos", "copies"]:
            client.create_bucket(Bucket=bucket)
        client.put_object(Bucket="photos", Key="plain", Body=b"text")
        encryption = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}
        client.put_object(Bucket="photos", Key="secret", Body=b"text", **encryption)
        create_target = [
            "admin",
            "create-target",
            "site",
            f"--credential-file={cluster.manifest_file}",
        ]
        create_target += ["--s3-endpoint", cluster.manifest["endpoints"][0]]
        pair = ["photos", "--target", "site", "--target-bucket", "copies"]
        cluster.read_json(*create_target)
        assert "certificate" in cluster.read_error("admin", "replicate", *pair)
        cluster.read_json(*create_target, f"--ca-file={certificate_file}", "--replace")
        cluster.read_json("admin", "replicate", *pair)
        status = cluster.wait_until_caught_up("photos")
        assert status["skipped_count"] >= 1 and "SSE-C" in status["last_skip_reason"]
        wait_until(lambda: "has left out objects" in cluster.run("status").stdout)
        assert list_keys(client, "copies") == ["plain"]
        difference = json.loads(cluster.run("admin", "compare", *pair).stdout)
        assert difference == {"key": "secret", "difference": "customer_key"}
