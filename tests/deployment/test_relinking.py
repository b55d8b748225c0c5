"""A recovery after relocations and deletions, as docs/disaster-recovery.md describes it."""

import contextlib
import json
import random
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from configured_cluster import ConfiguredCluster, run_command

from local_cluster import wait_until
from s3_clients import create_client, list_versions, put_version, read_object, set_versioning

BUCKET = "photos"
ADDED_NAMES = ("storage-3", "storage-4", "storage-5")


class RecoveredCluster(ConfiguredCluster):
    def run_admin(self, *arguments, expected_status=0):
        return self.run_on_index(
            "admin", *arguments, flag="--join", expected_status=expected_status
        )

    def put_objects(self, sizes):
        """Returns the bodies by key."""
        bodies = {f"key-{index}": random.randbytes(size) for index, size in enumerate(sizes)}

        def put_object(key):
            self.client.put_object(Bucket=BUCKET, Key=key, Body=bodies[key])

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(put_object, bodies))
        return bodies

    def assert_objects(self, bodies):
        for key, body in bodies.items():
            assert read_object(self.client, BUCKET, key) == body, key

    def restore_backup(self, backup):
        """Leaves the storage nodes stopped."""
        self.kill_nodes(*self.processes)
        run_command("admin", "prepare-restore", "--secret-file", self.secret_file)
        for name in self.INDEX_NAMES:
            shutil.rmtree(self.directory / name)
        self.start_nodes(*self.INDEX_NAMES)
        self.run_on_index("admin", "restore", backup, "--accept-data-loss")
        self.start_nodes("gateway-0")

    def assert_release_keeps_objects(self, bodies):
        self.run_admin("fsck")
        self.assert_objects(bodies)
        self.run_admin("release-reclamation")
        self.run_admin("reclaim")
        wait_until(lambda: not self.get_status()["problems"])
        self.run_admin("fsck", "--read-data", "--strict")
        self.assert_objects(bodies)


@pytest.fixture
def cluster(tmp_path):
    with RecoveredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        cluster.client = create_client(cluster)
        cluster.client.create_bucket(Bucket=BUCKET)
        yield cluster


def test_restore_after_three_drains_keeps_every_object(cluster, tmp_path):
    cluster.start_nodes(*ADDED_NAMES)
    bodies = cluster.put_objects([1000, 100_000] * 40 + [9 << 20])
    cluster.run_admin("backup", tmp_path / "backup")
    for name in cluster.STORAGE_NAMES:
        cluster.run_admin("drain", name)
    cluster.run_admin("reclaim")
    cluster.restore_backup(tmp_path / "backup")
    cluster.start_nodes(*cluster.STORAGE_NAMES, *ADDED_NAMES)
    cluster.assert_release_keeps_objects(bodies)


def test_release_waits_for_the_nodes_that_joined_after_the_backup(cluster, tmp_path):
    bodies = cluster.put_objects([1000, 100_000] * 10)
    cluster.run_admin("backup", tmp_path / "backup")
    cluster.start_nodes(*ADDED_NAMES)
    for name in cluster.STORAGE_NAMES:
        cluster.run_admin("drain", name)
    cluster.run_admin("reclaim")
    cluster.restore_backup(tmp_path / "backup")
    cluster.start_nodes(*cluster.STORAGE_NAMES)
    assert "20 chunks cannot be read" in cluster.run_admin("release-reclamation", expected_status=1)
    assert json.loads(cluster.run_admin("show-map"))["reclamation_hold"]

    cluster.start_nodes(*ADDED_NAMES)
    cluster.assert_release_keeps_objects(bodies)


def test_restore_after_the_removal_of_a_node_onto_other_index_nodes(cluster, tmp_path):
    backup = tmp_path / "backup"
    bodies = cluster.put_objects([1000, 100_000] * 10)
    cluster.run_admin("backup", backup)
    cluster.start_nodes("storage-3")
    cluster.run_admin("remove", "storage-0")
    cluster.kill_nodes(*cluster.processes)
    run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
    prepared_secret = cluster.secret_file.read_bytes()
    cluster.INDEX_NAMES = ("index-3", "index-4", "index-5", "index-6")
    restore = ("admin", "restore", backup, "--accept-data-loss")
    cluster.start_nodes(*cluster.INDEX_NAMES)
    cluster.run_on_index(*restore)

    # As if the command had been interrupted before it rewrote the secret.
    cluster.secret_file.write_bytes(prepared_secret)
    assert "empty --data-dir" in cluster.run_on_index(*restore, expected_status=1)
    cluster.kill_nodes(*cluster.INDEX_NAMES)
    for name in cluster.INDEX_NAMES:
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(*cluster.INDEX_NAMES)
    cluster.run_on_index(*restore)
    cluster.start_nodes("storage-1", "storage-2", "storage-3", "gateway-0")
    cluster.run_admin("drain", "--no-wait", "storage-0")
    cluster.run_admin("fsck")
    cluster.run_admin("remove", "storage-0")
    cluster.assert_release_keeps_objects(bodies)


def test_rekey_waits_for_a_backup_that_restores_the_rewritten_objects(cluster, tmp_path):
    bodies = cluster.put_objects([1000, 100_000] * 5)
    cluster.run_admin("backup", tmp_path / "old")
    cluster.run_admin("rotate-data-key")
    refusal = cluster.run_admin("encrypt-objects", "--rekey", expected_status=1)
    assert "backup lacks the current data key" in refusal
    cluster.run_admin("backup", tmp_path / "new")
    assert '"rewritten_chunk_count": 10' in cluster.run_admin("encrypt-objects", "--rekey")
    cluster.restore_backup(tmp_path / "new")
    cluster.start_nodes(*cluster.STORAGE_NAMES)
    cluster.assert_release_keeps_objects(bodies)


def test_stale_survivor_keeps_the_objects_that_moved_without_it(cluster):
    # With index-1 down, the acknowledgements show that index-0 has each shard's whole log.
    cluster.processes["index-1"].terminate()
    cluster.processes.pop("index-1").wait()
    bodies = cluster.put_objects([1000, 100_000] * 10)
    cluster.start_nodes("index-1")
    wait_until(lambda: not cluster.get_status()["problems"])
    cluster.kill_nodes("index-0")
    cluster.start_nodes(*ADDED_NAMES)
    for name in cluster.STORAGE_NAMES:
        cluster.run_admin("drain", name)
    # The storage nodes finish their part of the erasure, and index-0 fails the other.
    assert "incomplete on index nodes" in cluster.run_admin("reclaim", expected_status=1)

    cluster.kill_nodes("index-1", "index-2")
    cluster.start_nodes("index-0")
    cluster.run_on_index("admin", "recover-quorum", "--ignore-archive", "--accept-data-loss")
    for name in ("index-1", "index-2"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes("index-1", "index-2")

    def count_disks():
        return len(json.loads(cluster.run_admin("show-map"))["disks"])

    wait_until(lambda: count_disks() == 6)
    cluster.assert_release_keeps_objects(bodies)


def test_entries_whose_bytes_are_gone_are_listed_and_removed(cluster, tmp_path):
    client = cluster.client
    bodies = cluster.put_objects([9 << 20] + [100] * 1020)
    kept = {key: bodies.pop(key) for key in list(bodies)[-10:]}
    upload = {"Bucket": BUCKET, "Key": "upload"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    for part_number in (1, 2):
        client.upload_part(**upload, PartNumber=part_number, Body=b"part")
    client.create_bucket(Bucket="versioned")
    set_versioning(client, "versioned", "Enabled")
    version_ids = [put_version(client, "versioned", "key", b"%d" % index) for index in range(4)]
    cluster.run_admin("backup", tmp_path / "backup")
    for keys in (list(bodies)[:1000], list(bodies)[1000:]):
        client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    client.upload_part(**upload, PartNumber=2, Body=b"replacement")
    for version_id in version_ids[1::2]:
        client.delete_object(Bucket="versioned", Key="key", VersionId=version_id)
    cluster.run_admin("reclaim")
    cluster.restore_backup(tmp_path / "backup")
    cluster.start_nodes(*cluster.STORAGE_NAMES[1:])

    refusal = cluster.run_admin("remove-unreadable", "--accept-data-loss", expected_status=1)
    assert "of storage-0 does not answer" in refusal
    cluster.start_nodes("storage-0")
    assert "cannot be read" in cluster.run_admin("release-reclamation", expected_status=1)
    assert cluster.run_admin("fsck", expected_status=1).count("unreadable: ") == 1000
    listing = cluster.run_admin("fsck", "--list-keys", expected_status=1)
    assert listing.count("unreadable: ") == len(bodies) + 2
    assert all(f'key="{key}"' in listing for key in bodies)
    entry_count = len(bodies) + 3
    preview = cluster.run_admin("remove-unreadable", expected_status=1)
    assert preview.count("would remove: ") == entry_count
    removal = cluster.run_admin("remove-unreadable", "--accept-data-loss")
    assert removal.count("removed: ") == entry_count

    assert client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == len(kept)
    assert [part["PartNumber"] for part in client.list_parts(**upload)["Parts"]] == [1]
    assert list_versions(client, "versioned") == [("key", version_ids[2]), ("key", version_ids[0])]
    assert read_object(client, "versioned", "key") == b"2"
    cluster.assert_release_keeps_objects(kept)


def test_every_version_that_shares_lost_bytes_is_removed(cluster, tmp_path):
    """The versions exceed one page of the shard's search."""
    client = cluster.client
    target = {"Bucket": BUCKET, "Key": "key"}
    set_versioning(client, BUCKET, "Enabled")
    kept_id = put_version(client, BUCKET, "key", b"kept")
    version_ids = [put_version(client, BUCKET, "key", b"shared")]
    for _ in range(1030):
        response = client.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
        version_ids.append(response["VersionId"])
    cluster.run_admin("backup", tmp_path / "backup")
    for version_id in version_ids:
        client.delete_object(**target, VersionId=version_id)
    cluster.run_admin("reclaim")
    cluster.restore_backup(tmp_path / "backup")
    cluster.start_nodes(*cluster.STORAGE_NAMES)

    assert "1 chunks cannot be read" in cluster.run_admin("fsck", expected_status=1)
    removal = cluster.run_admin("remove-unreadable", "--accept-data-loss")
    assert removal.count("removed: ") == len(version_ids)
    assert list_versions(client, BUCKET) == [("key", kept_id)]
    cluster.assert_release_keeps_objects({"key": b"kept"})


def test_release_with_unreadable_objects_needs_the_flag(cluster, tmp_path):
    (key,) = cluster.put_objects([100])
    cluster.run_admin("backup", tmp_path / "backup")
    cluster.client.delete_object(Bucket=BUCKET, Key=key)
    cluster.run_admin("reclaim")
    cluster.restore_backup(tmp_path / "backup")
    cluster.start_nodes(*cluster.STORAGE_NAMES)
    assert "--accept-data-loss" in cluster.run_admin("release-reclamation", expected_status=1)
    cluster.run_admin("release-reclamation", "--accept-data-loss")
    assert json.loads(cluster.run_admin("show-map"))["reclamation_hold"] is None


def test_fragments_that_fsck_finds_missing_are_rebuilt(cluster):
    bodies = cluster.put_objects([1000] * 20)
    # Seals the groups, and leaves no collection that could notice the loss instead.
    cluster.run_admin("reclaim")
    for path in cluster.directory.glob("storage-0/*.group"):
        if any(path.read_bytes()):
            path.unlink()

    def count_missing_fragments():
        output = cluster.run_admin("fsck", "--json")
        return json.JSONDecoder().raw_decode(output)[0]["missing_fragment_count"]

    assert count_missing_fragments() == len(bodies)
    wait_until(lambda: count_missing_fragments() == 0)
    wait_until(lambda: not cluster.get_status()["problems"])
    cluster.kill_nodes("storage-1", "storage-2")
    cluster.assert_objects(bodies)


def test_reclaim_continues_after_the_command_has_returned(cluster):
    (key,) = cluster.put_objects([1000])

    def has_record():
        paths = cluster.directory.glob("storage-*/*.group")
        with contextlib.suppress(FileNotFoundError):
            return any(key.encode() in path.read_bytes() for path in paths)
        return True

    cluster.client.delete_object(Bucket=BUCKET, Key=key)
    assert has_record()
    cluster.run_admin("reclaim", "--no-wait")
    wait_until(lambda: not has_record())


def test_restore_lists_the_keys_and_public_buckets_before_it_asks(cluster, tmp_path):
    client = cluster.client
    keys = [json.loads(cluster.run_admin("create-key", name, "--read=*")) for name in "ab"]
    cluster.run_admin("revoke-key", keys[0]["access_key"])
    client.create_bucket(Bucket="website")
    client.delete_public_access_block(Bucket="website")
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::website/*",
    }
    policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
    client.put_bucket_policy(Bucket="website", Policy=policy)
    cluster.run_admin("backup", tmp_path / "backup")
    client.delete_bucket_policy(Bucket="website")
    cluster.run_admin("revoke-key", keys[1]["access_key"])

    prompt = cluster.run_on_index("admin", "restore", tmp_path / "backup", expected_status=1)
    assert "bucket=website through its policy" in prompt
    assert f"bucket={BUCKET}" not in prompt
    assert keys[0]["access_key"] not in prompt
    assert keys[1]["access_key"] in prompt
    assert keys[1]["secret_key"] not in prompt
    assert "nothing was changed" in prompt
