"""The index archive's mirror, in a directory and in a bucket of a second cluster."""

import json
import math
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from archived_cluster import (
    BUCKET,
    MAX_LOSS_SECONDS,
    ArchivedCluster,
    Write,
    list_allowed_bodies,
    read_bodies,
    run_client,
)
from configured_cluster import run_command

from local_cluster import wait_until
from s3_clients import create_client, read_object

MIRROR_PREFIX = "sites/first/"


class DirectoryMirror:
    def __init__(self, directory):
        self.mount_point = directory / "mirror"
        self.root = self.mount_point / "index-archive"
        self.root.mkdir(parents=True)
        self.settings = {"archive_mirror": str(self.mount_point)}

    def list_keys(self):
        return {str(path.relative_to(self.root)) for path in self.root.glob("*/*")}

    def read_object(self, key):
        return (self.root / key).read_bytes()

    def write_object(self, key, body):
        (self.root / key).write_bytes(body)

    def remove_object(self, key):
        (self.root / key).unlink()


class BucketMirror:
    def __init__(self, directory, target_cluster, bucket):
        self.client, self.bucket = create_client(target_cluster), bucket
        manifest = target_cluster.manifest
        self.credential = {name: manifest[name] for name in ("access_key", "secret_key")}
        self.credential_file = directory / "mirror-key.json"
        self.credential_file.write_text(json.dumps(self.credential))
        self.settings = {
            "archive_mirror": f"{manifest['endpoints'][0]}/{bucket}/{MIRROR_PREFIX}",
            "archive_mirror_credential_file": str(self.credential_file),
        }

    def list_keys(self):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return {key.removeprefix(MIRROR_PREFIX) for key in pages.search("Contents[].Key") if key}

    def read_object(self, key):
        return read_object(self.client, self.bucket, MIRROR_PREFIX + key)

    def write_object(self, key, body):
        self.client.put_object(Bucket=self.bucket, Key=MIRROR_PREFIX + key, Body=body)

    def remove_object(self, key):
        self.client.delete_object(Bucket=self.bucket, Key=MIRROR_PREFIX + key)


class MirroredCluster(ArchivedCluster):
    def __init__(self, directory, mirror):
        super().__init__(directory)
        self.mirror_settings = mirror.settings

    def spawn_nodes(self, *names, **extra_keys):
        for name in names:
            settings = self.mirror_settings if name.startswith("index") else {}
            super().spawn_nodes(name, **settings | extra_keys)

    def create_populated_cluster(self):
        """Returns the bodies, once the mirror has them. Every shard has some of them."""
        self.create_cluster()
        self.client = create_client(self)
        self.client.create_bucket(Bucket=BUCKET)
        bodies = self.put_objects("old/")
        self.run_admin("reclaim")
        return bodies

    def put_objects(self, prefix):
        bodies = {f"{prefix}{index}": random.randbytes(900) for index in range(60)}
        for key, body in bodies.items():
            self.client.put_object(Bucket=BUCKET, Key=key, Body=body)
        return bodies

    def restart_index_nodes(self):
        self.kill_nodes(*self.INDEX_NAMES)
        self.start_nodes(*self.INDEX_NAMES)

    def destroy_index_and_archive(self):
        self.destroy_index()
        self.replace_archive_files("*", {})

    def has_problem(self, text):
        return text in str(self.get_status()["problems"])

    def expect_refusal(self, reason):
        refusal = self.run_restore("--from-mirror", "--accept-data-loss", expected_status=1)
        assert "nothing was changed" in refusal and reason in refusal


@pytest.fixture
def directory_mirror(tmp_path):
    return DirectoryMirror(tmp_path)


@pytest.fixture
def bucket_mirror(tmp_path, cluster, bucket):
    return BucketMirror(tmp_path, cluster, bucket)


@pytest.fixture(params=["directory_mirror", "bucket_mirror"])
def mirror(request):
    return request.getfixturevalue(request.param)


def parse_last_index(key):
    return 0 if key.endswith(".tmp") else int(key.rpartition("-")[2])


def find_last_part(mirror, key_prefix, max_index=math.inf):
    keys = (key for key in mirror.list_keys() if key.startswith(key_prefix) and "_part-" in key)
    return max((key for key in keys if parse_last_index(key) <= max_index), key=parse_last_index)


def invert_last_byte(body):
    return body[:-1] + bytes([body[-1] ^ 0xFF])


def test_index_that_is_destroyed_under_load_is_rebuilt_from_the_mirror_alone(tmp_path, mirror):
    with MirroredCluster(tmp_path, mirror) as site, ThreadPoolExecutor(1) as pool:
        old_bodies = site.create_populated_cluster()
        histories = {f"key-{index}": [Write(None, 0)] for index in range(40)}
        stop_event = threading.Event()
        client = create_client(site, retries={"total_max_attempts": 1})
        load = pool.submit(run_client, client, histories, stop_event)
        try:
            # Each group's new leader continues its predecessor's mirror.
            site.restart_index_nodes()
            site.rotate_keys_and_reclaim(2 * MAX_LOSS_SECONDS)
            recovery_point = time.monotonic() - MAX_LOSS_SECONDS
            site.kill_nodes(*site.INDEX_NAMES)
        finally:
            stop_event.set()
        site.destroy_index()
        load.result()
        assert "add --accept-data-loss" in site.run_restore("--from-mirror", expected_status=1)
        site.replace_archive_files("*", {})
        assert "hold no complete archive" in site.run_restore(expected_status=1)
        site.restore_index("--from-mirror")
        bodies = read_bodies(site.client)
        assert old_bodies.items() < bodies.items()
        for key, history in histories.items():
            assert bodies.get(key) in list_allowed_bodies(history, recovery_point), key


def test_erasure_and_a_restore_remove_the_older_files_from_the_mirror(tmp_path, mirror):
    with MirroredCluster(tmp_path, mirror) as site:
        site.create_populated_cluster()
        old_keys = {key for key in mirror.list_keys() if not key.startswith("0000/")}
        assert old_keys
        kept_bodies = site.put_objects("kept/")
        site.run_admin("erase", f"{BUCKET}/old/")
        assert old_keys.isdisjoint(mirror.list_keys())

        site.destroy_index_and_archive()
        old_keys = mirror.list_keys()
        assert not any(b"kept/" in mirror.read_object(key) for key in old_keys)
        site.restore_index("--from-mirror")
        assert read_bodies(site.client) == kept_bodies
        wait_until(lambda: old_keys.isdisjoint(mirror.list_keys()))


def test_scrub_repairs_the_mirror_and_a_restore_refuses_a_damaged_or_incomplete_one(
    tmp_path, mirror
):
    with MirroredCluster(tmp_path, mirror) as site:
        bodies = site.create_populated_cluster()
        key = find_last_part(mirror, "0002/index-0002-snapshot")
        body = mirror.read_object(key)
        for damaged_body in invert_last_byte(body), b"":
            mirror.write_object(key, damaged_body)
            site.run_admin("scrub")
            wait_until(lambda: key in mirror.list_keys())
            assert mirror.read_object(key) == body

        site.destroy_index_and_archive()
        markers = [
            key for key in mirror.list_keys() if key.startswith("0002/") and "_marker-" in key
        ]
        for kind, reason in ("snapshot", "is damaged"), ("changes", "is incomplete"):
            key = find_last_part(
                mirror, f"0002/index-0002-{kind}", max_index=max(map(parse_last_index, markers))
            )
            body = mirror.read_object(key)
            mirror.write_object(key, invert_last_byte(body))
            site.expect_refusal(f"archive of shard 1 {reason}")
            mirror.remove_object(key)
            site.expect_refusal(f"archive of shard 1 {reason}")
            mirror.write_object(key, body)
        for key in markers:
            mirror.remove_object(key)
        site.expect_refusal("the mirror holds no complete archive of shard 1")
        for key in markers:
            mirror.write_object(key, b"")
        site.restore_index("--from-mirror")
        assert read_bodies(site.client) == bodies


def test_unavailable_mirror_is_a_problem_and_no_bytes_that_it_references_are_freed(
    tmp_path, directory_mirror
):
    with MirroredCluster(tmp_path, directory_mirror) as site:
        bodies = site.create_populated_cluster()
        mount_point = directory_mirror.mount_point
        unmounted_directory = mount_point.rename(tmp_path / "unmounted")
        mount_point.mkdir()
        for key in bodies:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        site.restart_index_nodes()
        site.run_admin("reclaim", "--no-wait")
        wait_until(lambda: site.has_problem(f"archive_mirror={mount_point}: No such file"))
        assert site.get_status()["archive_lag_ms"] > 1000 * MAX_LOSS_SECONDS

        site.destroy_index()
        site.expect_refusal("No such file")
        unmounted_directory.rename(mount_point)
        site.restore_index("--from-mirror")
        assert read_bodies(site.client) == bodies


def test_restore_refuses_a_mirror_without_which_the_cluster_has_run(tmp_path, directory_mirror):
    with MirroredCluster(tmp_path, directory_mirror) as site:
        bodies = site.create_populated_cluster()
        site.mirror_settings = {}
        site.restart_index_nodes()
        for key in bodies:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        site.run_admin("reclaim")
        site.destroy_index()
        site.expect_refusal("it has no archive_mirror")
        site.mirror_settings = directory_mirror.settings
        site.restart_index_nodes()
        site.expect_refusal("the mirror is outdated")


def test_reverted_mirror_is_restored_only_if_the_operator_accepts_it(tmp_path, directory_mirror):
    with MirroredCluster(tmp_path, directory_mirror) as site:
        bodies = site.create_populated_cluster()
        site.kill_nodes(*site.INDEX_NAMES)
        shutil.copytree(directory_mirror.root, tmp_path / "reverted")
        site.start_nodes(*site.INDEX_NAMES)
        deleted_keys = list(bodies)[::2]
        for key in deleted_keys:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        site.run_admin("reclaim")
        site.destroy_index_and_archive()
        shutil.rmtree(directory_mirror.root)
        (tmp_path / "reverted").rename(directory_mirror.root)
        site.expect_refusal("the mirror is outdated")

        output = site.run_restore("--from-mirror", "--accept-outdated-mirror", "--accept-data-loss")
        assert "can return unreadable" in output
        wait_until(lambda: all(map(site.is_serving, site.storage_names)))
        site.start_nodes("gateway-0")
        site.run_admin("remove-unreadable", "--accept-data-loss")
        assert read_bodies(site.client) == {key: bodies[key] for key in list(bodies)[1::2]}


def test_lost_shard_is_restored_from_the_mirror(tmp_path, mirror):
    with MirroredCluster(tmp_path, mirror) as site:
        site.INIT_ARGUMENTS = ("--shards=4", "--index-replicas=1")
        bodies = site.create_populated_cluster()
        controller, *shards = site.get_status()["groups"]
        shard = next(shard for shard in shards if shard["voters"] != controller["voters"])
        (lost_name,) = shard["voters"]
        site.kill_nodes(lost_name)
        shutil.rmtree(tmp_path / lost_name)
        for path in site.list_archive_files(f"{int(shard['name']) + 1:04}-*"):
            path.unlink()
        command = "admin", "restore-shards", "--from-mirror"
        wait_until(lambda: "add --accept" in site.run_on_index(*command, expected_status=1))
        assert "cannot access an archive file" in site.run_on_index(
            *command[:-1], expected_status=1
        )
        site.run_on_index(*command, "--accept-data-loss")
        wait_until(lambda: all(group["leader"] for group in site.get_status()["groups"]))
        site.run_admin("fsck")
        assert read_bodies(site.client) == bodies


def test_shard_whose_mirror_fails_holds_back_only_its_own_bytes(tmp_path, directory_mirror):
    def count_group_bytes():
        return sum(path.stat().st_blocks * 512 for path in tmp_path.glob("storage-*/*.group"))

    with MirroredCluster(tmp_path, directory_mirror) as site:
        site.create_populated_cluster()
        bodies = {f"large/{index}": random.randbytes(200_000) for index in range(120)}
        for key, body in bodies.items():
            site.client.put_object(Bucket=BUCKET, Key=key, Body=body)
        site.run_admin("reclaim")
        shard_directory = directory_mirror.root / "0002"
        shard_directory.rename(tmp_path / "shard")
        shard_directory.symlink_to(tmp_path / "missing")
        initial_bytes = count_group_bytes()
        for key in bodies:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        wait_until(lambda: count_group_bytes() < initial_bytes / 2, timeout_seconds=60)

        site.destroy_index()
        shard_directory.unlink()
        (tmp_path / "shard").rename(shard_directory)
        site.restore_index("--from-mirror")
        restored = {key: body for key, body in read_bodies(site.client).items() if key in bodies}
        assert restored and restored.items() <= bodies.items()


def test_controller_whose_mirror_fails_holds_back_no_bytes(tmp_path, directory_mirror):
    def count_group_bytes():
        return sum(path.stat().st_blocks * 512 for path in tmp_path.glob("storage-*/*.group"))

    with MirroredCluster(tmp_path, directory_mirror) as site:
        site.create_populated_cluster()
        expected_bodies = read_bodies(site.client)
        keys = [f"large/{index}" for index in range(120)]
        for key in keys:
            site.client.put_object(Bucket=BUCKET, Key=key, Body=random.randbytes(200_000))
        site.run_admin("reclaim")
        controller_directory = directory_mirror.root / "0000"
        controller_directory.rename(tmp_path / "controller")
        controller_directory.symlink_to(tmp_path / "missing")
        site.client.create_bucket(Bucket="unmirrored")
        initial_bytes = count_group_bytes()
        for key in keys:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        wait_until(lambda: count_group_bytes() < initial_bytes / 2, timeout_seconds=60)

        site.destroy_index()
        controller_directory.unlink()
        (tmp_path / "controller").rename(controller_directory)
        site.restore_index("--from-mirror")
        assert read_bodies(site.client).items() >= expected_bodies.items()


class UnfreedBytesError(AssertionError):
    pass


@pytest.mark.xfail(raises=UnfreedBytesError, strict=True, reason="known issue")
@pytest.mark.parametrize("event", ["join", "restart"])
def test_controller_whose_mirror_fails_holds_back_no_bytes_after_a_node_starts(
    tmp_path, directory_mirror, event
):
    def count_group_bytes():
        return sum(path.stat().st_blocks * 512 for path in tmp_path.glob("storage-*/*.group"))

    with MirroredCluster(tmp_path, directory_mirror) as site:
        site.create_populated_cluster()
        keys = [f"large/{index}" for index in range(120)]
        for key in keys:
            site.client.put_object(Bucket=BUCKET, Key=key, Body=random.randbytes(200_000))
        site.run_admin("reclaim")
        controller_directory = directory_mirror.root / "0000"
        controller_directory.rename(tmp_path / "controller")
        controller_directory.symlink_to(tmp_path / "missing")
        site.client.create_bucket(Bucket="unmirrored")
        names = [name for name in site.processes if name.startswith("storage")]
        if event == "restart":
            site.kill_nodes(*names)
            site.start_nodes(*names)
        else:
            site.start_nodes(f"storage-{len(names)}")
        initial_bytes = count_group_bytes()
        for key in keys:
            site.client.delete_object(Bucket=BUCKET, Key=key)
        try:
            wait_until(lambda: count_group_bytes() < initial_bytes / 2, timeout_seconds=25)
        except TimeoutError as error:
            raise UnfreedBytesError(f"initial_bytes={initial_bytes} are not freed") from error


def test_second_cluster_leaves_the_mirror_of_the_first_unchanged(tmp_path, directory_mirror):
    with MirroredCluster(tmp_path, directory_mirror) as site:
        site.create_populated_cluster()
    keys = directory_mirror.list_keys()
    (tmp_path / "second").mkdir()
    with MirroredCluster(tmp_path / "second", directory_mirror) as site:
        site.create_cluster()
        wait_until(lambda: site.has_problem("the mirror holds the archive of another index"))
    assert directory_mirror.list_keys() == keys


def test_index_node_with_another_directory_is_a_problem(tmp_path, directory_mirror):
    with MirroredCluster(tmp_path, directory_mirror) as site:
        site.create_cluster()
        (tmp_path / "local/index-archive").mkdir(parents=True)
        site.kill_nodes("index-2")
        site.start_nodes("index-2", archive_mirror=str(tmp_path / "local"))
        wait_until(lambda: site.has_problem("index-2 cannot read its archive_mirror"))


@pytest.mark.parametrize("problem", ["the bucket has versioning", "403 SignatureDoesNotMatch"])
def test_unusable_bucket_is_a_problem_that_shows_no_secret_key(tmp_path, bucket_mirror, problem):
    credential = bucket_mirror.credential
    if "versioning" in problem:
        bucket_mirror.client.put_bucket_versioning(
            Bucket=bucket_mirror.bucket, VersioningConfiguration={"Status": "Enabled"}
        )
    else:
        credential["secret_key"] = "mistyped-secret-key"
        bucket_mirror.credential_file.write_text(json.dumps(credential))
    with MirroredCluster(tmp_path, bucket_mirror) as site:
        site.environment["GROUPSTORE_LOG"] = "debug"
        site.create_cluster()
        wait_until(lambda: site.has_problem(problem))
        output = "".join([*map(site.read_log, site.INDEX_NAMES), str(site.get_status())])
    assert credential["secret_key"] not in output
    assert not bucket_mirror.list_keys()


@pytest.mark.parametrize(
    ("location", "has_credential", "expected_message"),
    [
        ("relative/path", False, "expected an absolute path"),
        ("/mnt/mirror", True, "a directory takes no"),
        ("s3://bucket/prefix", True, "expected http(s)://HOST/BUCKET/PREFIX"),
        ("http://127.0.0.1/", True, "expected http(s)://HOST/BUCKET/PREFIX"),
        ("http://127.0.0.1/bucket", False, "a URL needs"),
        ("http://user:hunter2@127.0.0.1/bucket", True, "must not hold a user or a password"),
    ],
)
def test_invalid_mirror_is_a_configuration_error(
    tmp_path, location, has_credential, expected_message
):
    credential_file = tmp_path / "key.json"
    credential_file.write_text(json.dumps({"access_key": "access", "secret_key": "hunter2"}))
    run_command("cluster", "create-secret", "--secret-file", tmp_path / "secret.json")
    keys = {
        "data_dir": tmp_path,
        "secret_file": tmp_path / "secret.json",
        "rpc_address": "127.0.0.1:7000",
        "join": "127.0.0.1:7000",
        "archive_mirror": location,
    }
    if has_credential:
        keys["archive_mirror_credential_file"] = credential_file
    path = tmp_path / "index.toml"
    path.write_text("".join(f'{key} = "{value}"\n' for key, value in keys.items()))
    output = run_command("check-config", "index", path, expected_status=1)
    assert expected_message in output and "hunter2" not in output
