"""`recover-quorum` takes each group from its newest source: a survivor, or the archive."""

import json
import os
import re
import signal

import pytest
from archived_cluster import BUCKET, ArchivedCluster, read_bodies

from local_cluster import wait_until
from s3_clients import read_object

SURVIVOR, *LOST_NAMES = ArchivedCluster.INDEX_NAMES


class QuorumCluster(ArchivedCluster):
    def __init__(self, directory, **index_keys):
        super().__init__(directory)
        self.index_keys = index_keys

    def spawn_nodes(self, *names, **extra_keys):
        for name in names:
            role_keys = self.index_keys if name.startswith("index") else {}
            super().spawn_nodes(name, **role_keys, **extra_keys)

    def stop_replica(self, name):
        wait_until(lambda: not any(group["lag_entries"] for group in self.get_status()["groups"]))
        self.processes[name].terminate()
        self.processes.pop(name).wait()

    def lose_quorum(self):
        self.kill_nodes(*LOST_NAMES)
        self.start_nodes(SURVIVOR)

    def run_recovery(self, *flags, expected_status=0):
        command = "admin", "recover-quorum", "--accept-data-loss", *flags
        return self.run_on_index(*command, expected_status=expected_status)

    def restart_storage_nodes(self, removed_pattern=None):
        """They then wait for the controller."""
        self.kill_nodes(*self.STORAGE_NAMES)
        for path in self.list_archive_files(removed_pattern) if removed_pattern else []:
            path.unlink()
        self.start_storage_nodes()

    def start_storage_nodes(self):
        self.spawn_nodes(*self.STORAGE_NAMES)
        wait_until(lambda: all("waiting for" in self.read_log(name) for name in self.STORAGE_NAMES))

    def outdate_survivor(self):
        """Loses the quorum after changes that only the archive still has. Returns the objects."""
        deleted_bodies = self.put_objects("deleted")
        self.stop_replica(SURVIVOR)
        bodies = self.put_objects("later")
        for key in deleted_bodies:
            self.client.delete_object(Bucket=BUCKET, Key=key)
        self.wait_for_archive()
        self.lose_quorum()
        return bodies

    def list_disk_ids(self):
        return set(json.loads(self.run_admin("show-map"))["disks"])


@pytest.fixture
def cluster(tmp_path):
    with QuorumCluster(tmp_path) as cluster:
        cluster.create_bucket()
        yield cluster


def test_archive_replaces_the_rows_of_an_outdated_survivor(cluster):
    deleted_bodies = cluster.put_objects("deleted")
    cluster.stop_replica(SURVIVOR)
    cluster.start_nodes("storage-3")
    cluster.run_admin("rotate-data-key")
    data_keys = cluster.run_admin("list-data-keys")
    cluster.client.create_bucket(Bucket="later")
    bodies = cluster.put_objects("later", bucket="later")
    for key in deleted_bodies:
        cluster.client.delete_object(Bucket=BUCKET, Key=key)
    cluster.wait_for_archive()
    cluster.kill_nodes("gateway-0")
    cluster.lose_quorum()
    cluster.restart_storage_nodes()

    def check_objects():
        assert cluster.run_admin("list-data-keys") == data_keys
        assert {key: read_object(cluster.client, "later", key) for key in bodies} == bodies
        assert read_bodies(cluster.client) == {}

    refusal = cluster.run_on_index("admin", "recover-quorum", expected_status=1)
    assert "nothing was changed" in refusal and refusal.count("the archive is newer") == 5
    cluster.run_recovery()
    cluster.kill_nodes(SURVIVOR)
    cluster.start_nodes(SURVIVOR, "gateway-0")
    cluster.run_admin("release-reclamation")
    check_objects()
    cluster.wait_for_archive()
    cluster.destroy_index()
    cluster.restore_index()
    check_objects()


def test_group_whose_archive_cannot_be_read_is_not_changed(cluster):
    bodies = cluster.outdate_survivor()
    cluster.kill_nodes(*cluster.STORAGE_NAMES)
    assert "nothing was changed" in cluster.run_recovery(expected_status=1)

    for path in cluster.list_archive_files("0002-snapshot-*."):
        path.unlink()
    cluster.start_storage_nodes()
    output = cluster.run_recovery(expected_status=1)
    assert "Recovered 4 groups" in output and "shard 1: stays without a quorum" in output
    assert "Recovered 1 groups" in cluster.run_recovery("--ignore-archive")
    cluster.run_admin("fsck")
    keys = {entry["Key"] for entry in cluster.client.list_objects_v2(Bucket=BUCKET)["Contents"]}
    assert len(keys & bodies.keys()) > len(bodies) / 3


def test_mirror_replaces_the_rows_of_an_outdated_survivor(tmp_path):
    (tmp_path / "mirror/index-archive").mkdir(parents=True)
    with QuorumCluster(tmp_path, archive_mirror=str(tmp_path / "mirror")) as cluster:
        cluster.create_bucket()
        bodies = cluster.outdate_survivor()
        cluster.restart_storage_nodes(removed_pattern="*-snapshot-*.")
        assert "--from-mirror" in cluster.run_recovery(expected_status=1)
        cluster.run_recovery("--from-mirror")
        cluster.run_admin("fsck")
        assert read_bodies(cluster.client) == bodies


def test_archive_from_before_a_restore_is_older_than_every_survivor(cluster, tmp_path):
    bodies = cluster.put_objects("earlier")
    cluster.wait_for_archive()
    cluster.destroy_index()
    old_files = {path: path.read_bytes() for path in cluster.list_archive_files()}
    cluster.restore_index()
    # With one replica down, the acknowledgements show that the survivor has each whole log.
    cluster.stop_replica(LOST_NAMES[0])
    bodies["later"] = b"later"
    cluster.client.put_object(Bucket=BUCKET, Key="later", Body=b"later")
    cluster.kill_nodes(SURVIVOR, LOST_NAMES[1], *cluster.STORAGE_NAMES)
    # As if no snapshot had been completed since the restore.
    for path in [*cluster.list_archive_files(), *tmp_path.glob("storage-*/journal-*")]:
        path.unlink()
    for path, contents in old_files.items():
        path.write_bytes(contents)
    cluster.start_nodes(SURVIVOR)
    cluster.start_storage_nodes()
    assert "the archive is newer" not in cluster.run_recovery()
    cluster.run_admin("fsck")
    assert read_bodies(cluster.client) == bodies


def test_node_that_waits_for_a_recovered_controller_gets_an_unused_disk_id(cluster):
    old_ids = cluster.list_disk_ids()
    cluster.stop_replica(SURVIVOR)
    cluster.start_nodes("storage-3")
    used_ids = cluster.list_disk_ids()
    cluster.kill_nodes("storage-3")
    cluster.lose_quorum()
    new_names = [f"storage-{index}" for index in range(4, 8)]
    cluster.spawn_nodes(*new_names)
    wait_until(lambda: all("waiting for" in cluster.read_log(name) for name in new_names))
    cluster.run_recovery("--ignore-archive")
    wait_until(lambda: all(map(cluster.is_serving, new_names)))
    assert cluster.list_disk_ids() & used_ids == old_ids


def test_release_removes_the_objects_of_a_lost_bucket_only_if_the_operator_accepts_it(cluster):
    def count_chunks():
        return int(re.search(r'"chunk_count": (\d+)', cluster.run_admin("fsck", "--json"))[1])

    stale_name, *lost_names = sorted(cluster.add_index_node()["controller"])
    cluster.stop_replica(stale_name)
    cluster.client.create_bucket(Bucket="lost")
    cluster.put_objects("lost", bucket="lost")
    cluster.kill_nodes(*lost_names)
    cluster.start_nodes(stale_name)
    wait_until(
        lambda: not any(group["leader"] in lost_names for group in cluster.get_status()["groups"])
    )
    cluster.run_recovery("--ignore-archive")
    if "wait for a peer" in cluster.run_on_index("admin", "declare-intact", expected_status=1):
        cluster.run_on_index("admin", "declare-intact", "--accept-data-loss")
    chunk_count = count_chunks()
    refusal = cluster.run_on_index("admin", "release-reclamation", flag="--join", expected_status=1)
    assert f"{chunk_count} versions and uploads belong to 1 buckets" in refusal
    assert count_chunks() == chunk_count > 0
    assert f"Removed {chunk_count} " in cluster.run_admin(
        "release-reclamation", "--accept-data-loss"
    )


def test_recovery_just_after_the_loss_includes_the_groups_that_still_know_a_leader(cluster):
    cluster.wait_for_archive()
    for name in LOST_NAMES:
        cluster.processes.pop(name).send_signal(signal.SIGSTOP)
    assert "Recovered 5 groups" in cluster.run_recovery()


def test_restore_succeeds_although_it_cannot_rewrite_the_secret_file(cluster):
    bodies = cluster.put_objects("earlier")
    cluster.wait_for_archive()
    cluster.destroy_index()
    # Not even root can replace this path.
    with cluster.secret_file.open() as file:
        path, cluster.secret_file = cluster.secret_file, f"/proc/{os.getpid()}/fd/{file.fileno()}"
        assert "list-lost-writes" in cluster.run_restore("--accept-data-loss")
    cluster.secret_file = path
    cluster.start_nodes("gateway-0")
    assert read_bodies(cluster.client) == bodies
