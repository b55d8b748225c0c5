"""The loss of every index directory, and the restore from the storage nodes' archive."""

import contextlib
import itertools
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import pytest
from archived_cluster import (
    BUCKET,
    MAX_LOSS_SECONDS,
    ArchivedCluster,
    Write,
    invert_byte,
    list_allowed_bodies,
    read_bodies,
    run_client,
)
from botocore.exceptions import ClientError

from local_cluster import wait_until
from s3_clients import create_client

CLIENT_COUNT, KEYS_PER_CLIENT = 4, 40


@pytest.fixture
def cluster(tmp_path):
    with ArchivedCluster(tmp_path) as cluster:
        cluster.create_cluster()
        cluster.client = create_client(cluster)
        cluster.client.create_bucket(Bucket=BUCKET)
        yield cluster


def test_index_that_is_destroyed_under_load_is_rebuilt_from_the_storage_nodes(cluster):
    cluster.start_nodes("storage-3", "storage-4")
    key_names = [
        [f"client-{client_index}/key-{index}" for index in range(KEYS_PER_CLIENT)]
        for client_index in range(CLIENT_COUNT)
    ]
    histories = {key: [Write(None, 0)] for key in itertools.chain(*key_names)}
    stop_event = threading.Event()
    client = create_client(cluster, retries={"total_max_attempts": 1})
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        try:
            futures = [
                pool.submit(run_client, client, {key: histories[key] for key in keys}, stop_event)
                for keys in key_names
            ]
            cluster.run_admin("reclaim")
            cluster.kill_nodes("storage-0")
            shutil.rmtree(cluster.directory / "storage-0")
            wait_until(lambda: "nodes down: storage-0" in cluster.get_status()["problems"])
            cluster.run_admin("drain", "--no-wait", "storage-0")
            cluster.rotate_keys_and_reclaim(2 * MAX_LOSS_SECONDS)
            cluster.run_admin("drain", "--no-wait", "storage-1")
            cluster.run_admin("rotate-data-key")
            recovery_point = time.monotonic() - MAX_LOSS_SECONDS
            cluster.kill_nodes(*cluster.INDEX_NAMES)
        finally:
            stop_event.set()
        cluster.destroy_index()
    for future in futures:
        future.result()

    assert "add --accept-data-loss" in cluster.run_restore(expected_status=1)
    cluster.restore_index()
    bodies = read_bodies(cluster.client)
    assert len(bodies) > len(histories) / 4 and bodies.keys() <= histories.keys()
    for key, history in histories.items():
        assert bodies.get(key) in list_allowed_bodies(history, recovery_point), key
    cluster.run_admin("release-reclamation")
    cluster.run_admin("reclaim")
    assert read_bodies(cluster.client) == bodies


def test_scrub_replaces_a_damaged_copy_and_a_restore_refuses_damage_in_all(cluster):
    cluster.client.put_object(Bucket=BUCKET, Key="photo", Body=b"photo")
    cluster.run_admin("reclaim")
    damaged_path, *_ = cluster.list_archive_files("0000-snapshot-*.")
    invert_byte(damaged_path, 30)
    cluster.run_admin("scrub")
    wait_until(lambda: not damaged_path.exists())
    assert "replacing a damaged index archive" in "".join(
        map(cluster.read_log, cluster.INDEX_NAMES)
    )

    cluster.destroy_index()
    paths = cluster.list_archive_files("0002-snapshot-*.")
    for path in paths:
        invert_byte(path, 30)
    refusal = cluster.run_restore("--accept-data-loss", expected_status=1)
    assert "nothing was changed" in refusal and "archive of shard 1 is damaged" in refusal
    for path in paths:
        invert_byte(path, 30)
    cluster.restore_index()
    assert read_bodies(cluster.client) == {"photo": b"photo"}


def test_restore_reads_the_archive_and_its_journal_from_read_only_filesystems(cluster):
    # No file is removed after this pass, so no checkpoint takes the PUT from the journals.
    cluster.run_admin("reclaim")
    cluster.client.put_object(Bucket=BUCKET, Key="photo", Body=b"photo")
    time.sleep(MAX_LOSS_SECONDS)
    cluster.remove_index()
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    for name in cluster.storage_names:
        directory = cluster.directory / name
        assert any(directory.glob("journal-*"))
        cluster.wrappers[name] = [
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            script,
            directory,
        ]
        cluster.spawn_nodes(name)
        wait_until(lambda name=name: "waiting for a restore" in cluster.read_log(name))
    cluster.run_restore("--accept-data-loss")
    assert "applying it in memory" in cluster.read_log("storage-0")
    cluster.kill_nodes(*cluster.storage_names)
    cluster.wrappers.clear()
    cluster.start_nodes(*cluster.storage_names, "gateway-0")
    assert read_bodies(cluster.client) == {"photo": b"photo"}


def test_erasure_removes_every_archive_file_that_had_the_name(cluster):
    """The files are encrypted, so a search for the name would prove nothing."""
    # So many that every shard has one.
    erased_keys = [f"erased/{index}" for index in range(40)]
    for key in *erased_keys, "kept":
        cluster.client.put_object(Bucket=BUCKET, Key=key, Body=b"photo")
    cluster.run_admin("reclaim")
    old_paths = set(cluster.list_archive_files("000[1-4]-*"))
    assert old_paths
    assert not any(b"erased/" in path.read_bytes() for path in old_paths)
    cluster.run_admin("erase", f"{BUCKET}/erased/")
    assert not any(path.exists() for path in old_paths)
    cluster.destroy_index()
    cluster.restore_index()
    assert read_bodies(cluster.client) == {"kept": b"photo"}


def test_archive_that_no_storage_node_takes_is_a_problem_until_they_return(cluster):
    def fetch_lag_ms(name):
        with urlopen(f"http://{cluster.get_address(name, 'metrics')}/metrics") as response:
            _, _, rest = response.read().decode().partition('{name="index_archive_lag_ms"} ')
        return int(rest.split()[0])

    def has_problem():
        return "the index archive of" in str(cluster.get_status()["problems"])

    cluster.kill_nodes(*cluster.STORAGE_NAMES)
    cluster.client.create_bucket(Bucket="newer")
    wait_until(has_problem)
    assert cluster.get_status()["archive_lag_ms"] > 1000 * MAX_LOSS_SECONDS
    assert max(map(fetch_lag_ms, cluster.INDEX_NAMES)) > 1000 * MAX_LOSS_SECONDS
    cluster.start_nodes(*cluster.STORAGE_NAMES)
    wait_until(lambda: not has_problem())


def test_keys_of_the_puts_after_the_end_of_the_archive_are_listed(cluster):
    for key in "kept", "overwritten":
        cluster.client.put_object(Bucket=BUCKET, Key=key, Body=b"old")
    cluster.run_admin("reclaim")
    old_files = {path: path.read_bytes() for path in cluster.list_archive_files()}
    for key in "new", "overwritten":
        cluster.client.put_object(Bucket=BUCKET, Key=key, Body=b"new")
    cluster.destroy_index()
    cluster.replace_archive_files("*", old_files)
    cluster.restore_index()
    assert read_bodies(cluster.client) == {"kept": b"old", "overwritten": b"old"}
    assert cluster.list_lost_keys() == {"new", "overwritten"}


def test_lost_keys_of_a_shard_whose_archive_lagged_are_listed(cluster):
    cluster.run_admin("reclaim")
    pattern = "0001-*"
    old_files = {path: path.read_bytes() for path in cluster.list_archive_files(pattern)}
    keys = {f"key-{index}" for index in range(60)}
    for key in keys:
        cluster.client.put_object(Bucket=BUCKET, Key=key, Body=b"x")
    time.sleep(MAX_LOSS_SECONDS + 3)
    for key in keys:
        cluster.client.put_object(Bucket=BUCKET, Key=f"later-{key}", Body=b"x")
    time.sleep(2)
    cluster.destroy_index()
    cluster.replace_archive_files(pattern, old_files)
    cluster.restore_index()
    lost_keys = keys - read_bodies(cluster.client).keys()
    assert 0 < len(lost_keys) < len(keys)
    assert cluster.list_lost_keys() & keys == lost_keys


def test_shard_without_any_replica_is_restored_while_the_others_serve(tmp_path):
    with ArchivedCluster(tmp_path) as cluster:
        cluster.INIT_ARGUMENTS = ("--shards=4", "--index-replicas=1")
        cluster.create_cluster()
        client = create_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        bodies = {f"key-{index}": random.randbytes(900) for index in range(40)}
        for key, body in bodies.items():
            client.put_object(Bucket=BUCKET, Key=key, Body=body)
        for key in list(bodies)[::4]:
            client.delete_object(Bucket=BUCKET, Key=key)
            del bodies[key]
        time.sleep(MAX_LOSS_SECONDS)
        command = "admin", "restore-shards", "--accept-data-loss"
        assert "every shard has a voter" in cluster.run_on_index(*command, expected_status=1)

        controller, *shards = cluster.get_status()["groups"]
        shard = next(shard for shard in shards if shard["voters"] != controller["voters"])
        (lost_name,) = shard["voters"]
        # The node still runs, but is omitted from --index-nodes.
        process = cluster.processes.pop(lost_name)
        assert f"{lost_name} is up" in cluster.run_on_index(*command, expected_status=1)
        process.kill()
        process.wait()
        shutil.rmtree(cluster.directory / lost_name)
        wait_until(lambda: "add --accept" in cluster.run_on_index(*command[:-1], expected_status=1))

        paths = cluster.list_archive_files(f"{int(shard['name']) + 1:04}-snapshot-*.")
        for path in paths:
            invert_byte(path, 30)
        refusal = cluster.run_on_index(*command, expected_status=1)
        assert "nothing was changed" in refusal and "is damaged" in refusal
        for path in paths:
            invert_byte(path, 30)

        single_attempt_client = create_client(cluster, retries={"total_max_attempts": 1})

        def is_served(key):
            with contextlib.suppress(ClientError):
                return bool(single_attempt_client.head_object(Bucket=BUCKET, Key=key))
            return False

        with ThreadPoolExecutor(len(bodies)) as pool:
            served_keys = list(itertools.compress(bodies, pool.map(is_served, bodies)))
            assert 0 < len(served_keys) < len(bodies)
            restore = pool.submit(cluster.run_on_index, *command)
            while not restore.done():
                assert all(map(is_served, served_keys))
        cluster.restore_output = restore.result()
        wait_until(lambda: all(map(is_served, bodies)))
        cluster.run_admin("fsck")
        assert read_bodies(client) == bodies
        # The records of the deleted keys may be listed.
        assert cluster.list_lost_keys().isdisjoint(bodies)

        # The restored shards are archived again.
        cluster.run_admin("release-reclamation")
        for key in bodies:
            bodies[key] = random.randbytes(900)
            client.put_object(Bucket=BUCKET, Key=key, Body=bodies[key])
        cluster.start_nodes(lost_name)
        time.sleep(MAX_LOSS_SECONDS)
        cluster.destroy_index()
        cluster.restore_index()
        assert read_bodies(client) == bodies
