import os
import shutil
import signal
import time
from pathlib import Path

from operated_cluster import OperatedCluster, run_command

from cluster_health import wait_until_healthy
from local_cluster import wait_until

REMOVED_EXIT_CODE = 78


def list_disk_states(cluster):
    return [disk["state"] for disks in cluster.list_reported("storage", "disks") for disk in disks]


def test_removed_node_leaves_full_redundancy_and_cannot_return(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        removed, *others = cluster.list_nodes("storage")
        with cluster.run_load() as verify_objects:
            cluster.check_output("admin", "remove", "storage-0")
            wait_until(lambda: "storage-0" not in cluster.read_listed_nodes())
        assert run_command(removed["command"]).returncode == REMOVED_EXIT_CODE
        assert "add a storage node first" in cluster.run("admin", "drain", "storage-1").stderr
        assert "no node has the name" in cluster.run("admin", "drain", "storage-0").stderr
        cluster.kill_nodes(others[:2])
        verify_objects()


def test_cancelled_drain_returns_the_node_to_service(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        cluster.check_output("admin", "drain", "storage-0")
        assert list_disk_states(cluster)[0] == "evacuated"
        cluster.check_output("admin", "cancel-drain", "storage-0")
        wait_until(lambda: list_disk_states(cluster)[0] == "active")
        cluster.wait_for_writes(cluster.get_node("storage-0"))


def test_replaced_disk_and_wiped_node_supersede_their_old_identities(tmp_path):
    with OperatedCluster(tmp_path, "--disks-per-node=2") as cluster:
        first, second, *others = cluster.list_nodes("storage")
        first_disks, second_disks, *_ = cluster.list_reported("storage", "disks")
        old_ids = [str(disk["disk_id"]) for disk in [first_disks[0], *second_disks]]
        with cluster.run_load() as verify_objects:
            cluster.check_output("admin", "replace-disk", old_ids[0])
            for node, subdirectory in (first, "disk-0"), (second, ""):
                cluster.stop_node(node)
                shutil.rmtree(Path(node["data_directory"], subdirectory))
                cluster.start_node(node)
                cluster.wait_for_writes(node)
            wait_until(lambda: cluster.get_map()["disks"].keys().isdisjoint(old_ids))
        assert list_disk_states(cluster) == ["active"] * 8
        cluster.kill_nodes(others)
        verify_objects()


def test_node_starts_without_an_unopenable_disk_and_takes_it_back(tmp_path):
    def list_failures():
        return [disk["has_failed"] for disk in cluster.list_reported("storage", "disks")[0]]

    with OperatedCluster(tmp_path, "--disks-per-node=2") as cluster, cluster.run_load():
        node = cluster.get_node("storage-0")
        disk = Path(node["data_directory"], "disk-0")
        cluster.stop_node(node)
        detached = disk.rename(tmp_path / "detached")
        disk.touch()
        cluster.start_node(node)
        cluster.wait_for_writes(node)
        assert list_failures() == [True, False]
        cluster.stop_node(node)
        disk.unlink()
        detached.rename(disk)
        cluster.start_node(node)
        assert list_failures() == [False, False]


def test_wiped_node_degrades_the_status_before_its_old_identity_times_out(tmp_path):
    with OperatedCluster(tmp_path, "--index-args=--down-timeout=5m") as cluster:
        wait_until_healthy(cluster)
        for wiped_count, node in enumerate(cluster.list_nodes("storage")[:2], 1):
            cluster.stop_node(node)
            shutil.rmtree(node["data_directory"])
            cluster.start_node(node)
            status = cluster.get_status()
            assert status["health"] != "healthy"
            assert node["name"] in str(status["problems"])
            assert status["tolerated_storage_failures"] == 2 - wiped_count


def test_lost_node_returns_with_a_new_incarnation(tmp_path):
    with OperatedCluster(tmp_path, "--index-args=--repair-delay=1s") as cluster, cluster.run_load():
        node = cluster.get_node("storage-0")
        disk_id = str(cluster.list_reported("storage", "disks")[0][0]["disk_id"])
        os.kill(node["pid"], signal.SIGSTOP)
        wait_until(lambda: cluster.get_map()["disks"][disk_id]["state"] == "evacuated")
        os.kill(node["pid"], signal.SIGCONT)
        wait_until(lambda: cluster.get_map()["disks"][disk_id]["state"] == "active")
        assert cluster.get_map()["disks"][disk_id]["incarnation"] == 2
        cluster.wait_for_writes(node)


def test_many_silent_nodes_start_no_repair(tmp_path):
    with OperatedCluster(
        tmp_path, "--storage-nodes=6", "--index-args=--repair-delay=2s"
    ) as cluster:
        cluster.kill_nodes(cluster.list_nodes("storage")[:3])
        wait_until(lambda: "repair is suspended" in cluster.check_output("status"))
        time.sleep(3)
        assert list_disk_states(cluster) == ["active"] * 6
        assert cluster.get_status()["tolerated_storage_failures"] == 0


def test_status_shows_the_reclamation_hold(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        cluster.check_output("admin", "hold-reclamation", "audit")
        assert "reclamation is on hold: audit" in cluster.check_output("status")
        cluster.check_output("admin", "release-reclamation")
        assert cluster.get_map()["reclamation_hold"] is None


def test_storage_node_logs_a_reclamation_hold_once(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        log_file = Path(cluster.list_nodes("storage")[0]["log_file"])
        cluster.check_output("admin", "hold-reclamation", "audit")
        wait_until(lambda: "reclamation is on hold" in log_file.read_text())
        # A rate-limited warning would be repeated after one second.
        time.sleep(1.5)
        cluster.check_output("admin", "release-reclamation")
        wait_until(lambda: "the reclamation hold has ended" in log_file.read_text())
        assert log_file.read_text().count("reclamation is on hold") == 1
