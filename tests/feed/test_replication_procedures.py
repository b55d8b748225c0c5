"""The failover and each way back of docs/replication.md, step by step."""

import shutil
import time
from pathlib import Path

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication, replicate_through_proxy
from site_proxy import Refusal, SiteProxy

from local_cluster import wait_until
from s3_clients import list_keys

UNTOUCHED_PHOTOS = {f"untouched-{number}": b"%d" % number * 70_000 for number in range(8)}
EXPECTED_OBJECTS = {
    "kept": b"replicated",
    "overwritten": b"after the failover",
    "added": b"after the failover",
}


@pytest.fixture
def second(tmp_path):
    with FeedCluster(tmp_path / "second") as running:
        yield running


def run_admin(cluster, *arguments):
    result = cluster.run("admin", *map(str, arguments))
    assert result.returncode == 0, result.stderr
    return result.stdout


def prepare_sites(first, second, forward_url=None):
    forward = Replication(first, second, forward_url).start()
    backward = Replication(second, first, bucket=forward.bucket).start()
    for key in ["kept", "deleted", "overwritten"]:
        forward.put_object(key, b"replicated")
    forward.wait_until_caught_up()
    backward.wait_until_caught_up()
    return forward, backward


def fail_over(forward, backward):
    run_admin(backward.source, "revoke-key", forward.key["access_key"])
    for key in ["overwritten", "added"]:
        backward.put_object(key, b"after the failover")
    backward.delete_object("deleted")
    backward.set_tag("kept", "after the failover")


def check_sites(forward, backward, expected_objects):
    """The sites are equal, and changes flow in both directions again."""
    forward.wait_until_caught_up()
    backward.wait_until_caught_up()
    assert backward.list_differences("--metadata") == {}
    assert forward.check_convergence() == expected_objects
    tagging = forward.source_client.get_object_tagging(Bucket=forward.bucket, Key="kept")
    assert tagging["TagSet"] == [{"Key": "album", "Value": "after the failover"}]
    forward.delete_object("kept")
    backward.delete_object("added")
    backward.wait_until_caught_up()
    assert set(forward.check_convergence()) == set(expected_objects) - {"kept", "added"}


def test_the_way_back_into_a_new_cluster(tmp_path, second):
    with FeedCluster(tmp_path / "lost") as lost:
        old_forward, backward = prepare_sites(lost, second)
    fail_over(old_forward, backward)
    with FeedCluster(tmp_path / "new") as first:
        first.create_bucket(backward.bucket)
        backward.destination, backward.destination_client = first, first.create_client()
        backward.url = first.manifest["endpoints"][0]
        backward.create_target("--replace")
        backward.start("--resync").wait_until_caught_up()
        forward = Replication(first, second, bucket=backward.bucket).start()
        check_sites(forward, backward, EXPECTED_OBJECTS)


def fill_window(replication, prefix):
    """With this many pending keys in its only shard, a feed discards the later changes."""
    objects = {f"{prefix}/{number}": b"" for number in range(256)}
    for key in objects:
        replication.put_object(key)
    return objects


def wait_for_gap(replication):
    replication.source.wait_for_feed(
        replication.bucket, lambda x: x["has_gap"] and x["lag_seconds"] > 5
    )


@pytest.mark.parametrize("has_gap_at_first_site", [False, True])
def test_the_way_back_after_an_outage_beyond_the_retention(tmp_path, has_gap_at_first_site):
    options = ["--shards=1", "--gateway-args=--feed-retention=1s"]
    with (
        FeedCluster(tmp_path / "first", *(options if has_gap_at_first_site else [])) as first,
        FeedCluster(tmp_path / "second", *options) as second,
        SiteProxy(second.manifest["endpoints"][0]) as proxy,
    ):
        forward, backward = prepare_sites(first, second, proxy.url)
        proxy.is_partitioned = True
        stranded = fill_window(forward, "stranded") | {"stranded/last": b""}
        forward.put_object("stranded/last")
        if has_gap_at_first_site:
            wait_for_gap(forward)
        first.kill_nodes(first.list_nodes())
        added = fill_window(backward, "added")
        fail_over(forward, backward)
        wait_for_gap(backward)

        proxy.is_partitioned = False
        for node in first.list_nodes():
            first.restart_node(node)
        assert backward.wait_until_caught_up()["gap_count"] > 0
        if has_gap_at_first_site:
            expected = dict.fromkeys([*stranded, "deleted"], "only_at_target")
            assert backward.list_differences() == expected
            forward.delete_object("deleted")
        forward.create_target("--replace")
        forward.wait_until_caught_up()
        expected = {} if has_gap_at_first_site else {"deleted": "only_at_target"}
        assert backward.list_differences() == expected
        backward.start("--resync", "--prune")
        check_sites(forward, backward, EXPECTED_OBJECTS | added | stranded)


def restart_index_nodes(cluster, nodes):
    for node in nodes:
        Path(node["log_file"]).unlink()
        cluster.restart_node(node)
    wait_until(lambda: all("serving" in Path(node["log_file"]).read_text() for node in nodes))


def restore_backup(cluster, backup_directory):
    """Follows docs/disaster-recovery.md. Every node is stopped."""
    index_nodes = cluster.list_nodes("index")
    for node in index_nodes:
        shutil.rmtree(node["data_directory"])
    assert cluster.run_admin("prepare-restore").returncode == 0
    restart_index_nodes(cluster, index_nodes)
    addresses = ",".join(node["rpc_address"] for node in index_nodes)
    arguments = [str(backup_directory), "--accept-data-loss", f"--index-nodes={addresses}"]
    result = cluster.run_admin("restore", *arguments)
    assert result.returncode == 0, result.stderr
    for node in cluster.list_nodes("storage") + cluster.list_nodes("gateway"):
        cluster.restart_node(node)


def test_the_way_back_after_a_restore_makes_both_sites_equal_to_the_second(tmp_path, second):
    with FeedCluster(tmp_path / "first") as first:
        forward, backward = prepare_sites(first, second)
        changed_keys = ["deleted early", "overwritten early", "uploaded again", "tagged early"]
        for key, body in (UNTOUCHED_PHOTOS | dict.fromkeys(changed_keys, b"old" * 30_000)).items():
            forward.put_object(key, body, Tagging="album=old")
        forward.wait_until_caught_up()
        run_admin(first, "backup", tmp_path / "backup")
        forward.delete_object("deleted early")
        forward.put_object("overwritten early", b"new")
        # Its restored entry has the same ETag as the replica, but its bytes are gone.
        forward.put_object("uploaded again", b"old" * 30_000, Tagging="album=old")
        forward.put_object("added early", b"new")
        forward.set_tag("tagged early", "new")
        forward.wait_until_caught_up()
        run_admin(first, "reclaim")
        first.kill_nodes(first.list_nodes())
        fail_over(forward, backward)
        expected_objects = backward.read_objects(backward.source_client)
        assert set(expected_objects) > {"added early", "uploaded again", *UNTOUCHED_PHOTOS}

        restore_backup(first, tmp_path / "backup")
        run_admin(first, "remove-unreadable", "--accept-data-loss")
        assert "uploaded again" not in list_keys(forward.source_client, forward.bucket)
        backward.start("--resync", "--prune").wait_until_caught_up()
        assert backward.list_differences("--metadata") == {}
        run_admin(first, "release-reclamation")
        forward.create_target("--replace")
        forward.wait_until_caught_up()
        assert backward.read_objects(backward.source_client) == expected_objects
        check_sites(forward, backward, {key: x["Body"] for key, x in expected_objects.items()})


@pytest.mark.parametrize("adds_hold", [False, True])
def test_a_quorum_recovery_keeps_the_changes_that_only_one_site_has(tmp_path, second, adds_hold):
    with (
        FeedCluster(tmp_path / "first") as first,
        SiteProxy(second.manifest["endpoints"][0]) as proxy,
    ):
        forward, backward = prepare_sites(first, second, proxy.url)
        forward.put_object("pending deletion")
        forward.wait_until_caught_up()
        proxy.refuse_requests(["PUT", "DELETE"], "pending", Refusal(403, "AccessDenied"))
        # The survivor is in the only majority that commits these changes.
        survivor, *lost_nodes = first.list_nodes("index")
        with first.pause_node(lost_nodes[0]):
            forward.put_object("pending write", b"new")
            forward.delete_object("pending deletion")
        first.kill_nodes([survivor])
        for key in ["overwritten", "added"]:
            forward.put_object(key, b"after the failover")
        forward.delete_object("deleted")
        forward.set_tag("kept", "after the failover")
        wait_until(lambda: len(forward.list_differences("--metadata")) == 2)
        first.kill_nodes(lost_nodes)

        restart_index_nodes(first, [survivor])
        arguments = [f"--index-nodes={survivor['rpc_address']}", "--accept-data-loss"]
        result = first.run_admin("recover-quorum", "--ignore-archive", *arguments)
        assert result.returncode == 0, result.stderr
        if adds_hold:
            run_admin(first, "hold-reclamation", "incident")
        run_admin(first, "remove-unreadable", "--accept-data-loss")
        assert "added" not in list_keys(forward.source_client, forward.bucket)
        proxy.inspect_request = lambda request: None
        backward.start("--resync").wait_until_caught_up()
        run_admin(first, "release-reclamation")
        forward.wait_until_caught_up()
        backward.wait_until_caught_up()
        assert backward.list_differences() == {"deleted": "only_at_target"}
        backward.start("--resync", "--prune")
        check_sites(forward, backward, EXPECTED_OBJECTS | {"pending write": b"new"})


def test_an_attempt_that_started_before_a_hold_writes_nothing(tmp_path, second):
    with (
        FeedCluster(tmp_path / "first", "--gateways=1") as first,
        replicate_through_proxy(first, second) as (replication, proxy),
    ):
        replication.put_object("photo")
        replication.wait_until_caught_up()
        with proxy.delay_requests("HEAD") as requests:
            replication.delete_object("photo")
            wait_until(lambda: requests)
            proxy.inspect_request = lambda request: None
            run_admin(first, "hold-reclamation", "restore")

            # A gateway learns of the hold with its next heartbeat.
            def is_paused():
                replication.put_object("probe")
                return "paused" in first.run("status").stdout

            wait_until(is_paused)
            proxy.forwarded_requests.clear()
        # The delayed HEAD is followed by a deletion, or after a failure by a HEAD of the bucket.
        wait_until(lambda: len(proxy.forwarded_requests) >= 2)
        assert "photo" in list_keys(replication.destination_client, replication.bucket)


def test_a_resync_fills_a_target_bucket_that_was_created_again(sites):
    forward, backward = sites.forward, sites.backward
    backward.put_object("photo", b"second site")
    sites.check_convergence()
    arguments = [backward.bucket, "--target", backward.target]
    backward.source.read_json("admin", "stop-replication", *arguments)
    backward.delete_object("photo")
    backward.source_client.delete_bucket(Bucket=backward.bucket)
    backward.source_client.create_bucket(Bucket=backward.bucket)
    # The target's gateways cache the deleted bucket for up to 1 s.
    time.sleep(2)
    assert forward.start("--resync").check_convergence() == {"photo": b"second site"}
