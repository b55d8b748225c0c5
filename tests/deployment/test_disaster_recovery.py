"""The procedures of docs/disaster-recovery.md, on real processes."""

import itertools
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from configured_cluster import ConfiguredCluster, run_command

from local_cluster import wait_until
from s3_clients import create_client, expect_error, read_object

INITIAL_KEYS = [f"initial-{index}" for index in range(40)]


def put_objects(cluster, keys, bucket="photos"):
    for key in keys:
        cluster.client.put_object(Bucket=bucket, Key=key, Body=key.encode() * 100)


def assert_objects(cluster, keys, bucket="photos"):
    for key in keys:
        assert read_object(cluster.client, bucket, key) == key.encode() * 100


def find_max_disk_id(status):
    return max(disk["disk_id"] for node in status["nodes"] for disk in node["disks"])


def list_group_files(cluster):
    return set(cluster.directory.glob("storage-*/*.group"))


def list_incarnations(paths):
    return {int(path.stem, 16) >> 32 for path in paths}


def read_bucket_ids(paths, key):
    """The record header of a fragment starts with its bucket ID, a varint, and its key."""
    pattern = rb"R\x01.{14}([\x80-\xff]{0,4}[\x00-\x7f])" + re.escape(
        bytes([len(key)]) + key.encode()
    )
    varints = (varint for path in paths for varint in re.findall(pattern, path.read_bytes(), re.S))
    return {
        sum((byte & 127) << 7 * index for index, byte in enumerate(varint)) for varint in varints
    }


def replace_index_nodes(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(*names)


def get_refusal(cluster, *arguments):
    return cluster.run_on_index("admin", *arguments, expected_status=1)


@pytest.fixture
def cluster(tmp_path):
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        cluster.client = create_client(cluster)
        cluster.client.create_bucket(Bucket="photos")
        put_objects(cluster, INITIAL_KEYS)
        yield cluster


def test_restore_returns_to_an_online_backup_and_reuses_no_id(cluster, tmp_path):
    backup = tmp_path / "backup"
    with ThreadPoolExecutor() as pool:
        result = pool.submit(cluster.run_on_index, "admin", "backup", backup, flag="--join")
        keys = (f"concurrent-{index}" for index in range(10_000))
        put_objects(cluster, itertools.takewhile(lambda _: not result.done(), keys))
    assert "complete backup" in result.result()
    assert backup.stat().st_mode & 0o777 == 0o700
    storage_names = (*cluster.STORAGE_NAMES, "storage-3")
    cluster.start_nodes("storage-3")
    cluster.client.create_bucket(Bucket="newer")
    put_objects(cluster, ["newer"], bucket="newer")
    (old_bucket_id,) = read_bucket_ids(list_group_files(cluster), "newer")
    restore = ["restore", backup, "--accept-data-loss"]
    offline_secret = cluster.secret_file.read_bytes()

    # No restore of one backup may reuse the IDs that an earlier one issued.
    for restore_index, uses_offline_secret in enumerate([False, False, True]):
        old_status = cluster.get_status()
        cluster.kill_nodes(*cluster.processes)
        old_contents = {path: path.read_bytes() for path in list_group_files(cluster)}
        replace_index_nodes(cluster, *cluster.INDEX_NAMES)
        assert "prepare-restore" in get_refusal(cluster, *restore)
        cluster.kill_nodes(*cluster.INDEX_NAMES)
        if uses_offline_secret:
            cluster.secret_file.write_bytes(offline_secret)
        run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
        cluster.start_nodes(*cluster.INDEX_NAMES)
        assert "undoes everything after the backup" in get_refusal(cluster, "restore", backup)
        cluster.run_on_index("admin", *restore)
        cluster.start_nodes("gateway-0")
        with expect_error("SlowDown"):
            create_client(cluster, retries={"total_max_attempts": 1}).create_bucket(Bucket="early")
        cluster.start_nodes(*storage_names)

        pages = cluster.client.get_paginator("list_objects_v2").paginate(Bucket="photos")
        listed_keys = set(pages.search("Contents[].Key"))
        assert listed_keys >= set(INITIAL_KEYS)
        assert_objects(cluster, listed_keys)
        with expect_error("NoSuchBucket"):
            read_object(cluster.client, "newer", "newer")
        cluster.client.create_bucket(Bucket="newer")
        keys = [f"restore-{restore_index}-{index}" for index in range(20)]
        put_objects(cluster, keys, bucket="newer")
        assert_objects(cluster, keys, bucket="newer")
        (bucket_id,) = read_bucket_ids(list_group_files(cluster), keys[0])
        assert bucket_id > old_bucket_id
        old_bucket_id = bucket_id
        refusal = cluster.run_on_index("admin", "reclaim", flag="--join", expected_status=1)
        assert "reclamation is on hold" in refusal

        status = cluster.get_status()
        assert "reclamation is on hold" in str(status["problems"])
        assert status["map_version"] > old_status["map_version"]
        assert find_max_disk_id(status) > find_max_disk_id(old_status)
        assert all(path.read_bytes() == old for path, old in old_contents.items() if any(old))
        new_files = list_group_files(cluster) - set(old_contents)
        assert {path.parent.name for path in new_files} == set(storage_names)
        assert min(list_incarnations(new_files)) > max(list_incarnations(old_contents))


def test_restored_object_whose_bytes_were_reclaimed_is_reported_as_lost(cluster, tmp_path):
    deleted_key, *kept_keys = INITIAL_KEYS
    cluster.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
    cluster.client.delete_object(Bucket="photos", Key=deleted_key)
    cluster.run_on_index("admin", "reclaim", flag="--join")
    cluster.kill_nodes(*cluster.processes)
    run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
    replace_index_nodes(cluster, *cluster.INDEX_NAMES)
    cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")
    cluster.start_nodes(*cluster.STORAGE_NAMES, "gateway-0")

    assert_objects(cluster, kept_keys)
    with expect_error("InternalError"):
        read_object(cluster.client, "photos", deleted_key)
    wait_until(lambda: "1 object chunks cannot be read" in str(cluster.get_status()["problems"]))


def test_node_that_outlives_a_restore_with_its_key_frees_no_bytes(cluster, tmp_path):
    def restore_with_prepared_secret():
        cluster.secret_file.write_bytes(prepared_secret)
        replace_index_nodes(cluster, *cluster.INDEX_NAMES)
        cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")

    def count_copies():
        """The head of a fragment's record holds its key."""
        return sum(b"newer" in path.read_bytes() for path in list_group_files(cluster))

    cluster.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
    cluster.kill_nodes(*cluster.processes)
    run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
    prepared_secret = cluster.secret_file.read_bytes()
    restore_with_prepared_secret()
    cluster.start_nodes(*cluster.STORAGE_NAMES, erasure_period="10s")
    cluster.start_nodes("gateway-0")
    cluster.run_on_index("admin", "release-reclamation", flag="--join")
    # Returns only once every storage node has the map without the hold.
    cluster.run_on_index("admin", "reclaim", flag="--join")
    put_objects(cluster, ["newer"])
    cluster.kill_nodes(*cluster.INDEX_NAMES)
    restore_with_prepared_secret()
    wait_until(lambda: "on hold" in cluster.read_log("storage-0") or count_copies() < 3)
    assert count_copies() >= 3


def test_damaged_or_incomplete_backup_is_refused(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.run_on_index("admin", "backup", backup, flag="--join")
    for path in backup.iterdir():
        contents = path.read_bytes()
        for damaged in (contents[:-1], bytes([contents[0] ^ 1]) + contents[1:]):
            path.write_bytes(damaged)
            assert path.name in run_command("admin", "verify-backup", backup, expected_status=1)
        path.unlink()
        assert path.name in get_refusal(cluster, "restore", backup, "--accept-data-loss")
        path.write_bytes(contents)
    cluster.run_on_index("admin", "backup", backup, flag="--join", expected_status=1)
    assert "complete backup" in run_command("admin", "verify-backup", backup)


def test_one_surviving_index_node_recovers_every_group(cluster):
    assert "has a leader" in get_refusal(cluster, "recover-quorum", "--accept-data-loss")
    # This waits for each group's first archive, with which the recovery compares the survivor.
    cluster.run_on_index("admin", "reclaim", flag="--join")
    # With index-1 down, later acknowledgements show that index-0 has each shard's whole log.
    cluster.kill_nodes("index-1")
    cluster.client.create_bucket(Bucket="latest")
    put_objects(cluster, INITIAL_KEYS, bucket="latest")
    cluster.kill_nodes("index-2")
    wait_until(lambda: get_refusal(cluster, "recover-quorum").count("1 of 3 voters survive") == 5)
    cluster.run_on_index("admin", "recover-quorum", "--accept-data-loss")
    assert_objects(cluster, INITIAL_KEYS)
    assert_objects(cluster, INITIAL_KEYS, bucket="latest")
    assert "reclamation is on hold" in str(cluster.get_status()["problems"])

    replace_index_nodes(cluster, "index-1", "index-2")
    wait_until(lambda: all(len(group["voters"]) == 3 for group in cluster.get_status()["groups"]))
    put_objects(cluster, ["after"])
    cluster.kill_nodes("index-0")
    assert_objects(cluster, [*INITIAL_KEYS, "after"])


def test_restarted_majority_serves_once_it_is_declared_intact(cluster):
    assert "no replica" in get_refusal(cluster, "declare-intact", "--accept-data-loss")
    cluster.kill_nodes(*cluster.INDEX_NAMES)
    cluster.start_nodes("index-0", "index-1")
    assert get_refusal(cluster, "declare-intact").count("5 replicas wait for a peer") == 2
    assert "majority" in get_refusal(cluster, "recover-quorum", "--accept-data-loss")
    with expect_error("SlowDown"):
        client = create_client(cluster, retries={"total_max_attempts": 1})
        read_object(client, "photos", INITIAL_KEYS[0])
    cluster.run_on_index("admin", "declare-intact", "--accept-data-loss")
    put_objects(cluster, ["after"])
    assert_objects(cluster, [*INITIAL_KEYS, "after"])
