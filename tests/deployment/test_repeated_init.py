"""An index that is initialized again with the same secret references no stored object."""

import shutil
from pathlib import Path

from configured_cluster import ConfiguredCluster, run_command

from local_cluster import wait_until
from s3_clients import create_client, read_object

KEYS = [f"photo-{index}" for index in range(20)]


def test_running_storage_nodes_keep_every_object_and_stop(tmp_path):
    def read_group_files():
        paths = tmp_path.glob("storage-*/*.group")
        return {path: contents for path in paths if any(contents := path.read_bytes())}

    def wipe_index_nodes():
        cluster.kill_nodes(*cluster.INDEX_NAMES)
        for name in cluster.INDEX_NAMES:
            shutil.rmtree(tmp_path / name)
        cluster.start_nodes(*cluster.INDEX_NAMES)

    def have_storage_nodes_exited():
        return all(cluster.processes[name].poll() for name in cluster.STORAGE_NAMES)

    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        cluster.kill_nodes(*cluster.STORAGE_NAMES)
        cluster.start_nodes(*cluster.STORAGE_NAMES, erasure_period="10s")
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        for key in KEYS:
            client.put_object(Bucket="photos", Key=key, Body=key.encode() * 100)
        cluster.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
        expected_files = read_group_files()

        wipe_index_nodes()
        credential_file = tmp_path / "root.json"
        cluster.run_on_index("cluster", "init", "--shards=4", "--credential-file", credential_file)
        wait_until(lambda: have_storage_nodes_exited() or not all(map(Path.exists, expected_files)))
        assert read_group_files() == expected_files
        for name in cluster.STORAGE_NAMES:
            assert "`groupstore cluster init` was repeated" in cluster.read_log(name)

        cluster.kill_nodes("gateway-0", *cluster.STORAGE_NAMES)
        run_command("admin", "prepare-restore", "--secret-file", cluster.secret_file)
        wipe_index_nodes()
        cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")
        cluster.start_nodes(*cluster.STORAGE_NAMES, "gateway-0")
        for key in KEYS:
            assert read_object(client, "photos", key) == key.encode() * 100
