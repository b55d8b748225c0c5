"""One machine's wrong wall clock makes no lifecycle rule delete early."""

import datetime

import pytest

from cluster_health import wait_until_healthy
from fake_clock import prefix_with_clock
from local_cluster import wait_until
from operations.operated_cluster import OperatedCluster
from s3_clients import create_client, list_keys, list_versions, put_version, set_versioning

KEYS = [f"photos/{number:02}" for number in range(40)]


def restart_with_clock(cluster, node, offset):
    cluster.stop_node(node)
    command = node.setdefault("original_command", node["command"])
    node["command"] = prefix_with_clock(command, offset)
    cluster.start_node(node)


def create_objects(client):
    for key in [*KEYS, "sentinel"]:
        client.put_object(Bucket="bucket", Key=key, Body=b"new")
    client.create_multipart_upload(Bucket="bucket", Key="photos/video")


def run_lifecycle_pass(client, photo_rule):
    """Rules run in order, so the sentinel's deletion ends a pass over the photos."""
    past = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
    sentinel_rule = {"Filter": {"Prefix": "sentinel"}, "Expiration": {"Date": past}}
    photo_rule = photo_rule | {"Filter": {"Prefix": "photos/"}}
    rules = [rule | {"Status": "Enabled"} for rule in (photo_rule, sentinel_rule)]
    client.put_bucket_lifecycle_configuration(
        Bucket="bucket", LifecycleConfiguration={"Rules": rules}
    )
    wait_until(lambda: "sentinel" not in list_keys(client, "bucket"), 30)


def check_lifecycle_pass(client):
    abort_rule = {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 30}}
    run_lifecycle_pass(client, abort_rule | {"Expiration": {"Days": 30}})
    assert list_keys(client, "bucket") == KEYS
    assert len(client.list_multipart_uploads(Bucket="bucket")["Uploads"]) == 1


@pytest.mark.parametrize("node_count", [1, 3])
def test_index_clock_is_slow_at_write_time(tmp_path, node_count):
    arguments = f"--index-nodes={node_count}", f"--index-replicas={node_count}"
    with OperatedCluster(tmp_path, *arguments) as cluster:
        client, node = create_client(cluster), cluster.get_node("index-0")
        client.create_bucket(Bucket="bucket")
        restart_with_clock(cluster, node, "-60d")
        wait_until(
            lambda: "index-0" in [group["leader"] for group in cluster.get_status()["groups"][1:]]
        )
        create_objects(client)
        restart_with_clock(cluster, node, "+0")
        wait_until_healthy(cluster)
        check_lifecycle_pass(client)


def test_machine_with_a_gateway_and_an_index_node_is_fast_at_expiry_time(tmp_path):
    with OperatedCluster(tmp_path, "--gateways=2") as cluster:
        create_client(cluster).create_bucket(Bucket="bucket")
        create_objects(create_client(cluster))
        restart_with_clock(cluster, cluster.get_node("index-0"), "+60d")
        gateways = cluster.list_nodes("gateway")

        def list_live_gateway_ids():
            nodes = cluster.get_status()["nodes"]
            live = (node for node in nodes if node["role"] == "gateway" and node["state"] == "up")
            return {node["name"]: node["node_id"] for node in live}

        # The live gateway with the lowest ID applies the rules, and each start draws a new ID.
        restart_with_clock(cluster, gateways[0], "+60d")
        restart_with_clock(cluster, gateways[1], "+0")
        while min(ids := list_live_gateway_ids(), key=ids.get) != gateways[0]["name"]:
            restart_with_clock(cluster, gateways[1], "+0")
            restart_with_clock(cluster, gateways[0], "+60d")
        check_lifecycle_pass(create_client(cluster, 1))


def test_noncurrent_versions_expire_only_once_most_clocks_agree(tmp_path):
    def list_photo_versions():
        return [entry for entry in list_versions(client, "bucket") if entry[0] != "sentinel"]

    rule = {"NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 1}}
    with OperatedCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="bucket")
        set_versioning(client, "bucket", "Enabled")
        for key in [*KEYS * 3, "sentinel"]:
            put_version(client, "bucket", key)
        versions = list_photo_versions()
        first_node, *other_nodes = cluster.list_nodes("index")
        restart_with_clock(cluster, first_node, "+60d")
        run_lifecycle_pass(client, rule)
        assert list_photo_versions() == versions

        for node in other_nodes:
            restart_with_clock(cluster, node, "+60d")
        expected = [entry for index, entry in enumerate(versions) if index % 3 < 2]
        wait_until(lambda: list_photo_versions() == expected)
