"""Encryption at rest: keys, rotation and recovery, and the objects of older formats."""

import json
import random
import re
import shutil
import struct

import pytest
from configured_cluster import ConfiguredCluster, run_command

from fixture_archive import extract_cluster
from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, list_keys, read_object

BUCKET = "photos"
# The tag, head CRC, header length, payload length and payload CRC of a format 2 record.
RECORD_PREFIX = struct.Struct("<2sIHII")


def generate_body(key):
    generator = random.Random(key)
    return generator.randbytes(generator.choice([100, 5000, 100_000]))


def is_on_storage_disks(directory, marker):
    paths = (path for path in directory.glob("storage-*/**/*") if path.is_file())
    return any(marker in path.read_bytes() for path in paths)


class EncryptedCluster(ConfiguredCluster):
    def run_admin(self, *arguments):
        return json.loads(self.run_on_index("admin", *arguments, flag="--join"))

    def list_key_ids(self):
        return [key["key_id"] for key in self.run_admin("list-data-keys")]

    def put_objects(self, prefix, count=20):
        keys = [f"{prefix}-{index}" for index in range(count)]
        for key in keys:
            self.client.put_object(Bucket=BUCKET, Key=key, Body=generate_body(key))
        return keys

    def count_chunks(self):
        report = self.run_admin("encrypt-objects", "--dry-run")
        return {
            "older": report["older_key_chunk_count"],
            "current": report["current_key_chunk_count"],
        }

    def rotate_key(self):
        """Returns the new key's ID, once the gateway uses it."""
        key_id = self.run_admin("rotate-data-key")[-1]["key_id"]
        wait_until(lambda: self.put_objects("probe", 1) and self.count_chunks()["current"])
        return key_id

    def read_listed_objects(self):
        """Reads through a new gateway, which has no key in memory. Returns the object keys."""
        self.kill_nodes(*self.processes.keys() & {"gateway-0"})
        self.start_nodes("gateway-0")
        keys = list_keys(self.client, BUCKET)
        for key in keys:
            assert read_object(self.client, BUCKET, key) == generate_body(key), key
        return set(keys)


@pytest.fixture
def cluster(tmp_path):
    with EncryptedCluster(tmp_path) as cluster:
        cluster.create_cluster()
        cluster.client = create_client(cluster)
        cluster.client.create_bucket(Bucket=BUCKET)
        yield cluster


def test_objects_are_encrypted_and_stay_readable_through_a_rotation(cluster):
    keys = cluster.put_objects("before")
    assert is_on_storage_disks(cluster.directory, b"before-0")
    for key in keys:
        assert not is_on_storage_disks(cluster.directory, generate_body(key)[:32])
    (first_key_id,) = cluster.list_key_ids()
    second_key_id = cluster.rotate_key()
    assert cluster.list_key_ids() == [first_key_id, second_key_id]
    keys += cluster.put_objects("after")
    assert cluster.count_chunks() == {"older": 20, "current": 21}
    assert cluster.read_listed_objects() > set(keys)

    assert cluster.run_admin("encrypt-objects", "--no-backup")["rewritten_chunk_count"] == 0
    assert (
        cluster.run_admin("encrypt-objects", "--rekey", "--no-backup")["rewritten_chunk_count"]
        == 20
    )
    assert cluster.count_chunks() == {"older": 0, "current": 41}
    assert cluster.read_listed_objects() > set(keys)


def test_backup_from_before_a_rotation_restores_readable_objects(cluster, tmp_path):
    keys, key_ids = cluster.put_objects("before"), cluster.list_key_ids()
    cluster.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
    lost_key_id = cluster.rotate_key()
    cluster.kill_nodes(*cluster.processes)
    for name in cluster.INDEX_NAMES:
        shutil.rmtree(tmp_path / name)
    run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
    cluster.start_nodes(*cluster.INDEX_NAMES)
    cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")
    cluster.start_nodes(*cluster.STORAGE_NAMES)
    assert cluster.read_listed_objects() == set(keys)
    assert cluster.list_key_ids() == key_ids
    assert cluster.rotate_key() != lost_key_id
    keys += cluster.put_objects("after")
    assert cluster.read_listed_objects() > set(keys)


def test_restored_backup_keeps_the_later_keys_that_the_archive_has(cluster, tmp_path):
    keys = cluster.put_objects("before")
    cluster.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
    cluster.rotate_key()
    cluster.rotate_key()
    *older_ids, current_id = cluster.list_key_ids()
    # This waits for the archive.
    cluster.run_on_index("admin", "reclaim", flag="--join")
    cluster.kill_nodes(*cluster.processes)
    for name in cluster.INDEX_NAMES:
        shutil.rmtree(tmp_path / name)
    run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
    cluster.start_nodes(*cluster.INDEX_NAMES)
    refusal = cluster.run_on_index("admin", "restore", tmp_path / "backup", expected_status=1)
    assert "Data keys from after the backup are lost" in refusal
    cluster.spawn_nodes(*cluster.STORAGE_NAMES)
    for name in cluster.STORAGE_NAMES:
        wait_until(lambda name=name: "waiting for a restore" in cluster.read_log(name))
    cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")
    wait_until(lambda: all(map(cluster.is_serving, cluster.STORAGE_NAMES)))
    *restored_ids, restored_current_id = cluster.list_key_ids()
    assert (set(restored_ids), restored_current_id) == (set(older_ids), current_id)
    assert cluster.read_listed_objects() == set(keys)


def recover_quorums(cluster, survivor_count):
    def can_recover():
        refusal = cluster.run_on_index("admin", "recover-quorum", expected_status=1)
        return refusal.count("voters survive") == survivor_count

    wait_until(can_recover)
    cluster.run_on_index("admin", "recover-quorum", "--ignore-archive", "--accept-data-loss")


def test_running_gateway_returns_its_key_to_a_recovered_controller(cluster):
    keys = cluster.put_objects("before")
    wait_until(lambda: not any(group["lag_entries"] for group in cluster.get_status()["groups"]))
    cluster.kill_nodes("index-0")
    key_id = cluster.rotate_key()
    cluster.put_objects("lost")
    cluster.kill_nodes("index-1", "index-2")
    cluster.start_nodes("index-0")
    recover_quorums(cluster, 5)
    keys += cluster.put_objects("after")
    wait_until(lambda: key_id in cluster.list_key_ids())
    assert cluster.read_listed_objects() == set(keys)


def test_shard_that_is_newer_than_the_recovered_controller_has_its_own_keys(cluster):
    def list_voters():
        return {group["name"]: set(group["voters"]) for group in cluster.get_status()["groups"]}

    def is_balanced():
        groups = cluster.get_status()["groups"]
        is_stable = all(len(group["voters"]) == 3 and not group["learners"] for group in groups)
        return is_stable and sum("index-3" in group["voters"] for group in groups) >= 3

    cluster.start_nodes("index-3")
    wait_until(is_balanced)
    voters = list_voters()
    stale_name, *lost_names = sorted(voters["controller"])
    cluster.kill_nodes(stale_name)
    key_id = cluster.rotate_key()
    keys = cluster.put_objects("after", 40)
    cluster.kill_nodes("gateway-0", *lost_names)
    cluster.start_nodes(stale_name)
    recover_quorums(cluster, sum(names >= set(lost_names) for names in voters.values()))
    if "wait for a peer" in cluster.run_on_index("admin", "declare-intact", expected_status=1):
        cluster.run_on_index("admin", "declare-intact", "--accept-data-loss")
    assert cluster.read_listed_objects() & set(keys)
    assert key_id not in cluster.list_key_ids()


@pytest.fixture
def old_directory(tmp_path):
    with extract_cluster("format-2.tar.gz", tmp_path) as directory:
        yield directory


def run_local_admin(cluster, *arguments):
    result = cluster.run_admin(*arguments, f"--cluster={cluster.directory}")
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_objects_of_format_2_are_encrypted_online(old_directory):
    def describe_objects():
        listed = client.list_objects_v2(Bucket=BUCKET)["Contents"]
        return [(entry, read_object(client, BUCKET, entry["Key"])) for entry in listed]

    with LocalCluster(old_directory) as cluster:
        client = create_client(cluster)
        expected = describe_objects()
        markers = [body[:32] for _, body in expected if len(body) >= 32]
        assert all(is_on_storage_disks(old_directory, marker) for marker in markers)
        report = json.loads(run_local_admin(cluster, "encrypt-objects", "--no-backup"))
        assert report["rewritten_chunk_count"] == report["unencrypted_chunk_count"] > 100
        report = json.loads(run_local_admin(cluster, "encrypt-objects", "--no-backup"))
        assert report["rewritten_chunk_count"] == report["unencrypted_chunk_count"] == 0
        run_local_admin(cluster, "reclaim")
        assert not any(is_on_storage_disks(old_directory, marker) for marker in markers)
        run_local_admin(cluster, "fsck", "--read-data", "--strict")
        cluster.kill_nodes(cluster.list_nodes("storage")[:2])
        assert describe_objects() == expected


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def find_records(directory, key):
    """Maps each fragment index of the object's first chunk to a path and an offset."""
    header = rb"R\x01.{15}" + re.escape(bytes([len(key)]) + key.encode()) + rb".{16}\x00(.)"
    return {
        match[1][0]: (path, match.start())
        for path in directory.glob("storage-*/*.group")
        for match in re.finditer(header, path.read_bytes(), re.S)
    }


def flip_bit_before_crc(path, offset):
    contents = bytearray(path.read_bytes())
    tag, _, header_length, payload_length, _ = RECORD_PREFIX.unpack_from(contents, offset)
    start = offset + RECORD_PREFIX.size + header_length
    contents[start] ^= 1
    fields = header_length, payload_length, compute_crc32c(contents[start:][:payload_length])
    RECORD_PREFIX.pack_into(contents, offset, tag, 0, *fields)
    head_crc = compute_crc32c(contents[offset + 6 : start]) ^ compute_crc32c(
        struct.pack("<Q", offset)
    )
    RECORD_PREFIX.pack_into(contents, offset, tag, head_crc, *fields)
    path.write_bytes(contents)


@pytest.mark.parametrize("parity_index", [4, 5])
def test_wrong_parity_of_format_2_never_reaches_a_client(old_directory, parity_index):
    key = "erasure-coded"
    records = find_records(old_directory, key)
    flip_bit_before_crc(*records[parity_index])
    with LocalCluster(old_directory) as cluster:
        client = create_client(cluster)
        expected = read_object(client, BUCKET, key)
        name = records[0][0].parent.name
        cluster.kill_nodes([node for node in cluster.list_nodes() if node["name"] == name])
        assert read_object(client, BUCKET, key, Range="bytes=0-9") == expected[:10]
        assert read_object(client, BUCKET, key) == expected
