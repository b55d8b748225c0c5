"""`encrypt-objects` erases the bytes that it replaces, or says that they remain."""

import json

from test_data_keys import BUCKET, is_on_storage_disks, run_local_admin

from fixture_archive import extract_cluster
from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, list_keys, read_object

MARKER_LENGTH = 32


def test_plaintext_is_gone_once_the_command_succeeds(tmp_path):
    with extract_cluster("format-2.tar.gz", tmp_path) as path, LocalCluster(path) as cluster:
        client = create_client(cluster)
        bodies = [read_object(client, BUCKET, key) for key in list_keys(client, BUCKET)]
        markers = [body[:MARKER_LENGTH] for body in bodies if len(body) >= MARKER_LENGTH]
        assert markers and all(is_on_storage_disks(cluster.directory, text) for text in markers)
        report = json.loads(run_local_admin(cluster, "encrypt-objects", "--no-backup"))
        assert not any(is_on_storage_disks(cluster.directory, text) for text in markers)
        assert report["not_erased"]["nodes"] == []


def test_rekey_erases_the_old_ciphertext_and_fails_while_it_cannot(tmp_path):
    def read_ciphertext_sample():
        """Bytes from the middle of the object's record, which starts with its key."""
        for path in tmp_path.glob("storage-*/*.group"):
            _, key, record = path.read_bytes().partition(b"old-photo")
            if key:
                return record[1000:][:MARKER_LENGTH]
        raise AssertionError("no storage node has the object")

    def uses_new_key():
        client.put_object(Bucket=BUCKET, Key="probe", Body=b"probe")
        report = json.loads(run_local_admin(cluster, "encrypt-objects", "--dry-run"))
        return report["current_key_chunk_count"] > 0

    with LocalCluster(tmp_path, "--gateways=1", "--shards=4") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="old-photo", Body=bytes(5000))
        sample = read_ciphertext_sample()
        run_local_admin(cluster, "rotate-data-key")
        wait_until(uses_new_key)
        node = cluster.list_nodes("storage")[0]
        cluster.kill_nodes([node])
        result = cluster.run_admin(
            "encrypt-objects", "--rekey", "--no-backup", f"--cluster={tmp_path}"
        )
        assert result.returncode == 1 and "not yet erased" in result.stderr
        assert json.loads(result.stdout)["not_erased"] is None
        cluster.restart_node(node)
        arguments = "encrypt-objects", "--rekey", "--no-backup", f"--cluster={tmp_path}"
        wait_until(lambda: cluster.run_admin(*arguments).returncode == 0)
        assert not is_on_storage_disks(tmp_path, sample)
        assert read_object(client, BUCKET, "old-photo") == bytes(5000)
