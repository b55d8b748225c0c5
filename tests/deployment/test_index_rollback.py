"""Every index directory returns to an earlier state, as after a revert of volume snapshots."""

import itertools
import shutil
import signal
import time

import pytest
from archived_cluster import BUCKET, ArchivedCluster, read_bodies

from local_cluster import wait_until
from s3_clients import create_client, expect_error


class RevertedCluster(ArchivedCluster):
    def list_nodes(self, role):
        return [name for name in self.processes if name.startswith(role)]

    def copy_index(self):
        self.wait_for_archive()
        processes = {name: self.processes[name] for name in self.list_nodes("index")}
        for process in processes.values():
            process.send_signal(signal.SIGSTOP)
        for name in processes:
            wait_until(lambda name=name: has_stopped(processes[name]))
            shutil.copytree(self.directory / name, self.directory / f"{name}.copy")
        for process in processes.values():
            process.send_signal(signal.SIGCONT)

    def revert_index(self, restarts_storage=False):
        self.wait_for_archive()
        self.kill_nodes(*(names := self.list_nodes("index")))
        for name in names:
            shutil.rmtree(self.directory / name)
            (self.directory / f"{name}.copy").rename(self.directory / name)
        if restarts_storage:
            self.kill_nodes(*self.STORAGE_NAMES)
            self.spawn_nodes(*self.STORAGE_NAMES)
            wait_until(lambda: all("waiting for" in self.read_log(x) for x in self.STORAGE_NAMES))
        self.spawn_nodes(*names)

    def is_rollback_reported(self):
        return all(map(self.is_serving, self.list_nodes("index"))) and "rolled back" in str(
            self.get_status()["problems"]
        )

    def check_refusals(self, keys):
        """Sends requests from the restart on, until `status` has reported the rollback."""
        client = create_client(self, retries={"total_max_attempts": 1})

        def send_requests():
            key = next(keys)
            with expect_error("SlowDown"):
                client.get_object(Bucket=BUCKET, Key=key)
            with expect_error("SlowDown"):
                client.delete_object(Bucket=BUCKET, Key=key)
            return self.is_rollback_reported()

        wait_until(send_requests)
        with expect_error("SlowDown"):
            client.list_objects_v2(Bucket=BUCKET)
        with expect_error("SlowDown"):
            client.create_bucket(Bucket="new")


def has_stopped(process):
    with open(f"/proc/{process.pid}/stat") as file:
        return file.read().rpartition(")")[2].split()[0] == "T"


@pytest.fixture
def cluster(tmp_path):
    with RevertedCluster(tmp_path) as cluster:
        cluster.create_bucket()
        yield cluster


@pytest.mark.parametrize("change", ["none", "storage restart", "storage restart after a restore"])
def test_rolled_back_index_refuses_requests_and_keeps_its_archive(cluster, change):
    if "restore" in change:
        cluster.wait_for_archive()
        cluster.destroy_index()
        cluster.restore_index()
        cluster.run_admin("release-reclamation")
    cluster.copy_index()
    if change != "none":
        cluster.kill_nodes(*cluster.STORAGE_NAMES)
        cluster.start_nodes(*cluster.STORAGE_NAMES)
    bodies = cluster.put_objects("later")
    cluster.client.create_bucket(Bucket="later")
    cluster.revert_index(restarts_storage=change != "none")
    cluster.check_refusals(itertools.cycle(bodies))
    cluster.destroy_index()
    cluster.restore_index()
    assert read_bodies(cluster.client) == bodies


def test_last_frame_shows_a_rollback_although_one_of_its_disks_does_not_answer(cluster):
    cluster.copy_index()
    cluster.client.put_object(Bucket=BUCKET, Key="later", Body=b"later")
    cluster.wait_for_archive()
    cluster.processes["storage-0"].send_signal(signal.SIGSTOP)
    cluster.revert_index()
    wait_until(cluster.is_rollback_reported)
    cluster.destroy_index()
    cluster.restore_index()
    assert read_bodies(cluster.client) == {"later": b"later"}


def test_backup_keeps_the_rolled_back_state(cluster, tmp_path):
    bodies = cluster.put_objects("earlier")
    cluster.copy_index()
    cluster.put_objects("later")
    cluster.revert_index()
    wait_until(cluster.is_rollback_reported)
    cluster.run_admin("backup", tmp_path / "backup")
    cluster.destroy_index()
    cluster.run_on_index("admin", "restore", tmp_path / "backup", "--accept-data-loss")
    wait_until(lambda: all(map(cluster.is_serving, cluster.STORAGE_NAMES)))
    cluster.start_nodes("gateway-0")
    assert read_bodies(cluster.client) == bodies


def test_rollback_outlasts_the_recovery_of_other_groups(cluster):
    voters = cluster.add_index_node()
    cluster.copy_index()
    bodies = cluster.put_objects("later")
    cluster.revert_index()
    patterns = [f"{group_id:04}-rollback-*." for group_id in range(1, 5)]
    wait_until(lambda: all(map(cluster.list_archive_files, patterns)))
    shard_voters = [names for name, names in voters.items() if name != "controller"]
    pairs = map(set, itertools.combinations(cluster.list_nodes("index"), 2))
    lost_names = next(x for x in pairs if {names >= x for names in shard_voters} == {True, False})
    cluster.kill_nodes(*lost_names)
    lost_count = sum(names >= lost_names for names in voters.values())

    def can_recover():
        refusal = cluster.run_on_index("admin", "recover-quorum", expected_status=1)
        return refusal.count("voters survive") == lost_count

    wait_until(can_recover)
    cluster.run_on_index("admin", "recover-quorum", "--accept-data-loss")
    recovered_at = time.monotonic()

    def is_still_reported():
        # The lag of a shard that has written a new archive would start after the recovery.
        elapsed_seconds = time.monotonic() - recovered_at
        return elapsed_seconds > 8 and cluster.is_rollback_reported()

    wait_until(is_still_reported)
    cluster.destroy_index()
    cluster.restore_index()
    assert read_bodies(cluster.client) == bodies
