"""Every replica's files are verified, and keep nothing of a deleted object."""

import os
from pathlib import Path

import pytest

from cluster_health import wait_until_healthy
from local_cluster import wait_until
from operations.operated_cluster import OperatedCluster
from s3_clients import create_client, list_keys, read_object

KEYS = [f"photo-{number:03}" for number in range(100)]
MARKER = "x7marker"


def create_photos(cluster):
    client = create_client(cluster)
    client.create_bucket(Bucket="photos")
    for key in KEYS:
        client.put_object(Bucket="photos", Key=key, Body=key.encode())
    return client


def restart_node(cluster, node):
    """A clean shutdown writes the memtable to a table file."""
    cluster.stop_node(node)
    cluster.start_node(node)
    wait_until_healthy(cluster)


def flip_bit_in_store(node):
    paths = Path(node["data_directory"], "store").glob("*.sst")
    with max(paths, key=os.path.getsize).open("r+b") as file:
        offset = file.seek(0, os.SEEK_END) // 3
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def list_marked_files(cluster):
    def has_marker(path):
        try:
            content = path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return False
        return MARKER.encode() in content or MARKER.encode().hex().upper().encode() in content

    directories = [Path(node["data_directory"]) for node in cluster.list_nodes("index")]
    return [path for directory in directories for path in directory.rglob("*") if has_marker(path)]


@pytest.mark.parametrize("trigger", ["command", "period"])
def test_scrub_rebuilds_a_replica_with_a_flipped_bit(tmp_path, trigger):
    arguments = ["--storage-args=--scrub-period=10s"] if trigger == "period" else []
    with OperatedCluster(tmp_path, *arguments) as cluster:
        client = create_photos(cluster)
        damaged, other, _ = cluster.list_nodes("index")
        restart_node(cluster, damaged)
        old_ids = set(cluster.list_reported("index", "node_id"))
        flip_bit_in_store(damaged)
        if trigger == "command":
            cluster.run("admin", "scrub")
        wait_until(lambda: set(cluster.list_reported("index", "node_id")) - old_ids, 30)
        assert "corrupt" in Path(damaged["log_file"]).read_text()
        wait_until_healthy(cluster)
        cluster.kill_nodes([other])
        assert list_keys(client, "photos") == KEYS
        assert read_object(client, "photos", KEYS[0]) == KEYS[0].encode()


@pytest.mark.parametrize("trigger", ["command", "period"])
def test_erasure_covers_names_metadata_and_tags_on_every_replica(tmp_path, trigger):
    arguments = ["--storage-args=--erasure-period=10s"] if trigger == "period" else []
    with OperatedCluster(tmp_path, *arguments) as cluster:
        client = create_photos(cluster)
        secrets = {"Metadata": {"owner": MARKER}, "Tagging": f"owner={MARKER}"}
        keys = [f"{prefix}{MARKER}" for prefix in "az"]
        for key in keys:
            client.put_object(Bucket="photos", Key=key, Body=b"secret", **secrets)
        client.put_object(Bucket="photos", Key=KEYS[0], Body=b"overwritten", **secrets)
        upload = client.create_multipart_upload(Bucket="photos", Key=MARKER, **secrets)
        restart_node(cluster, cluster.list_nodes("index")[0])
        assert any(path.suffix == ".sst" for path in list_marked_files(cluster))

        for key in keys:
            client.delete_object(Bucket="photos", Key=key)
        client.put_object(Bucket="photos", Key=KEYS[0], Body=b"new")
        client.abort_multipart_upload(Bucket="photos", Key=MARKER, UploadId=upload["UploadId"])
        if trigger == "command":
            cluster.check_output("admin", "reclaim")
            assert list_marked_files(cluster) == []
        wait_until(lambda: not list_marked_files(cluster), 30)
        assert list_keys(client, "photos") == KEYS
