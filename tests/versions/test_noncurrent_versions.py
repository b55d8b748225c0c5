"""Repair, reclamation, key rotation and backups treat a noncurrent version like any object."""

import json
import random
import shutil

from deployment.configured_cluster import ConfiguredCluster, run_command
from local_cluster import wait_until
from maintenance.populated_cluster import BUCKET, SIZES, PopulatedCluster
from s3_clients import create_client, put_version, read_object, set_versioning


class VersionedCluster(PopulatedCluster):
    """Every key has a null version, a newer version and a delete marker."""

    def __enter__(self):
        super().__enter__()
        set_versioning(self.client, BUCKET, "Enabled")
        self.versions = {(key, "null"): body for key, body in self.bodies.items()}
        for key, size in zip(sorted(self.bodies), SIZES, strict=True):
            body = random.Random(f"{key} again").randbytes(size)
            self.versions[key, put_version(self.client, BUCKET, key, body)] = body
            self.client.delete_object(Bucket=BUCKET, Key=key)
        return self

    def verify_objects(self):
        for (key, version_id), body in self.versions.items():
            assert read_object(self.client, BUCKET, key, VersionId=version_id) == body, key


def test_versions_survive_reclamation_and_two_repairs(tmp_path):
    with VersionedCluster(tmp_path, 8, repair_delay="1s") as cluster:
        cluster.check_admin("reclaim")
        nodes = cluster.list_nodes("storage")
        cluster.kill_nodes(nodes[:2])
        assert cluster.run_fsck()["degraded_chunk_count"] > 0
        wait_until(cluster.is_fully_redundant)
        cluster.kill_nodes(nodes[2:4])
        cluster.verify_objects()


def test_bytes_are_freed_with_the_last_version_that_has_them(tmp_path):
    with PopulatedCluster(tmp_path, 3) as cluster:
        client, key = cluster.client, "first/1"
        set_versioning(client, BUCKET, "Enabled")
        patterns = cluster.read_record_patterns(key)
        copy = client.copy_object(
            Bucket=BUCKET, Key=key, CopySource=f"{BUCKET}/{key}", MetadataDirective="REPLACE"
        )
        client.delete_object(Bucket=BUCKET, Key=key, VersionId="null")
        cluster.check_admin("reclaim")
        assert all(map(cluster.is_on_storage_disk, patterns))
        assert cluster.is_fully_redundant()
        cluster.verify_objects()

        client.delete_object(Bucket=BUCKET, Key=key, VersionId=copy["VersionId"])
        cluster.check_admin("reclaim")
        assert not any(map(cluster.is_on_storage_disk, patterns))


def test_rekeying_rewrites_noncurrent_versions(tmp_path):
    def encrypt_objects(*flags):
        return json.loads(cluster.check_admin("encrypt-objects", *flags))

    with VersionedCluster(tmp_path, 3) as cluster:
        chunk_count = encrypt_objects("--dry-run")["current_key_chunk_count"]
        assert chunk_count >= len(cluster.versions)
        cluster.check_admin("rotate-data-key")
        assert encrypt_objects("--rekey", "--no-backup")["rewritten_chunk_count"] == chunk_count
        assert encrypt_objects("--dry-run")["older_key_chunk_count"] == 0
        cluster.check_admin("reclaim")
        cluster.verify_objects()


def test_restored_backup_has_the_versions_and_reuses_no_version_id(tmp_path):
    backup = tmp_path / "backup"
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        client = create_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        set_versioning(client, BUCKET, "Enabled")
        bodies = {put_version(client, BUCKET, "photo", body): body for body in (b"1", b"2")}
        client.delete_object(Bucket=BUCKET, Key="photo")
        expected_listing = client.list_object_versions(Bucket=BUCKET)
        cluster.run_on_index("admin", "backup", backup, flag="--join")
        lost_version_id = put_version(client, BUCKET, "photo", b"lost")

        cluster.kill_nodes(*cluster.processes)
        for name in cluster.INDEX_NAMES:
            shutil.rmtree(tmp_path / name)
        run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
        cluster.start_nodes(*cluster.INDEX_NAMES)
        cluster.run_on_index("admin", "restore", backup, "--accept-data-loss")
        cluster.start_nodes(*cluster.STORAGE_NAMES, "gateway-0")

        listing = client.list_object_versions(Bucket=BUCKET)
        for name in "Versions", "DeleteMarkers":
            assert listing[name] == expected_listing[name]
        assert put_version(client, BUCKET, "photo", b"3") not in [*bodies, lost_version_id, "null"]
        for version_id, body in bodies.items():
            assert read_object(client, BUCKET, "photo", VersionId=version_id) == body
