import contextlib
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from populated_cluster import BUCKET, PopulatedCluster

from cluster_health import wait_until_healthy
from local_cluster import is_running, wait_until

REBUILT_METRIC = 'groupstore_events_total{event="rebuilt_fragments"}'


def count_rebuilt_fragments(cluster):
    return cluster.sum_metrics("storage")[REBUILT_METRIC]


def copy_if_present(source, destination):
    with contextlib.suppress(FileNotFoundError):
        shutil.copy(source, destination)


@contextlib.contextmanager
def pause_nodes(nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
            stack.callback(os.kill, node["pid"], signal.SIGCONT)
        yield


def lose_nodes_and_wait_for_repair(cluster, nodes):
    for node in nodes:
        cluster.manifest["nodes"].remove(node)
    initial_count = count_rebuilt_fragments(cluster)
    cluster.kill_nodes(nodes)
    report = cluster.run_fsck()
    assert report["unreadable_chunk_count"] == 0
    assert report["degraded_chunk_count"] > 0
    cluster.verify_objects()
    wait_until(cluster.is_fully_redundant)
    assert count_rebuilt_fragments(cluster) > initial_count


def test_two_lost_nodes_are_repaired_and_two_more_lose_nothing(tmp_path):
    with PopulatedCluster(tmp_path, 8, repair_delay="1s") as cluster:
        nodes = cluster.list_nodes("storage")
        # Four nodes cannot hold six fragments, so the second repair also narrows the layout.
        for lost_nodes in nodes[:2], nodes[2:4]:
            lose_nodes_and_wait_for_repair(cluster, lost_nodes)
        cluster.kill_nodes(nodes[4:6])
        cluster.verify_objects()


def test_drain_moves_every_fragment(tmp_path):
    with PopulatedCluster(tmp_path, 7) as cluster:
        node = cluster.list_nodes("storage")[0]
        cluster.check_admin("drain", node["name"])
        cluster.kill_nodes([node])
        assert cluster.is_fully_redundant()
        cluster.verify_objects()


def test_corruption_is_repaired_by_a_read_or_a_scrub_and_loss_is_reported(tmp_path):
    with PopulatedCluster(tmp_path, 7) as cluster:
        cluster.remove_unreferenced_records()
        cluster.corrupt_fragments("first/1")
        assert cluster.run_fsck()["corrupt_fragment_count"] == 1
        wait_until(lambda: cluster.verify_objects() or cluster.is_fully_redundant())

        cluster.corrupt_fragments("first/2", copy_count=2)
        # The record's head, without which the disk cannot tell whose fragment it was.
        cluster.corrupt_fragments("first/3", is_head=True)
        assert cluster.run_fsck()["degraded_chunk_count"] == 2
        cluster.check_admin("scrub")
        assert cluster.is_fully_redundant()

        cluster.corrupt_fragments("first/4", copy_count=None)
        result = cluster.run_admin("fsck", "--check-only", "--read-data")
        assert result.returncode != 0
        assert 'bucket=photos key="first/4"' in result.stdout
        assert cluster.run_fsck()["unreadable_objects"] == [{"bucket": BUCKET, "key": "first/4"}]
        assert "fsck" in cluster.run_admin("scrub").stderr


def test_pass_without_a_spare_domain_repairs_or_reports_a_damaged_head(tmp_path):
    with PopulatedCluster(tmp_path, 3, repair_delay="1s") as cluster, ThreadPoolExecutor() as pool:
        cluster.remove_unreferenced_records()
        node = cluster.list_nodes("storage")[0]
        cluster.kill_nodes([node])
        shutil.rmtree(node["data_directory"])
        wait_until(lambda: '"lost"' in cluster.check_admin("show-map"))
        cluster.corrupt_fragments("first/0", is_head=True)
        scrub, reclaim = pool.map(cluster.run_admin, ["scrub", "reclaim"])
        assert reclaim.returncode == 0, reclaim.stderr
        assert scrub.returncode == 1
        assert "the other disks are verified, but the fragments of the lost disk" in scrub.stderr
        assert cluster.run_fsck()["corrupt_fragment_count"] == 0

        cluster.corrupt_fragments("first/2", copy_count=None, is_head=True)
        for result in pool.map(cluster.run_admin, ["scrub", "reclaim"]):
            assert result.returncode != 0
            assert 'cannot repair key="first/2"' in result.stderr


def test_rolled_back_disk_is_repaired_after_its_restart(tmp_path):
    with PopulatedCluster(tmp_path / "cluster", 3) as cluster:
        node, *other_nodes = cluster.list_nodes("storage")
        directory, snapshot = Path(node["data_directory"]), tmp_path / "snapshot"
        temporary_files = shutil.ignore_patterns("*.tmp")
        shutil.copytree(directory, snapshot, ignore=temporary_files, copy_function=copy_if_present)
        cluster.put_objects("second")
        cluster.kill_nodes([node])
        shutil.rmtree(directory)
        snapshot.rename(directory)
        # Without the other copies the verification cannot end, so the status cannot be missed.
        with pause_nodes(other_nodes):
            cluster.restart_node(node)
            wait_until(lambda: "under verification" in cluster.read_status())
        wait_until_healthy(cluster)
        assert cluster.is_fully_redundant()
        assert 0 < count_rebuilt_fragments(cluster) < cluster.run_fsck()["chunk_count"]
        cluster.kill_nodes(other_nodes)
        cluster.verify_objects()


def test_brief_restart_records_its_shutdown_and_rebuilds_nothing(tmp_path):
    with PopulatedCluster(tmp_path, 4) as cluster:
        node = cluster.list_nodes("storage")[0]
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: not is_running(node["pid"]))
        assert Path(node["data_directory"], "shutdown").exists()
        wait_until(lambda: '"is_up": false' in cluster.check_admin("show-map"))
        cluster.restart_node(node)
        wait_until(cluster.is_fully_redundant)
        assert count_rebuilt_fragments(cluster) == 0


def test_reclaim_frees_the_zeros_of_groups_that_were_copied_without_holes(tmp_path):
    def sum_allocated_bytes():
        return sum(path.stat().st_blocks * 512 for path in tmp_path.rglob("*.group"))

    with PopulatedCluster(tmp_path, 3) as cluster:
        for index in range(1, 40, 4):
            del cluster.bodies[f"first/{index}"]
            cluster.client.delete_object(Bucket=BUCKET, Key=f"first/{index}")
        cluster.check_admin("reclaim")
        sparse_bytes = sum_allocated_bytes()
        for path in tmp_path.rglob("*.group"):
            with path.open("r+b") as file:
                file.write(path.read_bytes())
        zero_bytes = sum_allocated_bytes() - sparse_bytes
        assert zero_bytes > 1 << 20
        cluster.check_admin("reclaim")
        assert sum_allocated_bytes() < sparse_bytes + zero_bytes / 4
        assert cluster.is_fully_redundant()
        cluster.verify_objects()


@pytest.mark.parametrize("erasure_period", ["7d", "10s"])
def test_deleted_bytes_are_erased_from_mostly_live_and_open_groups(tmp_path, erasure_period):
    with PopulatedCluster(tmp_path, 5, f"--erasure-period={erasure_period}") as cluster:
        cluster.bodies["last-object"] = random.Random(0).randbytes(400)
        cluster.client.put_object(
            Bucket=BUCKET, Key="last-object", Body=cluster.bodies["last-object"]
        )
        is_periodic = erasure_period == "10s"
        keys = ["first/0", "first/1", "first/40", "last-object"]
        patterns = [pattern for key in keys for pattern in cluster.read_record_patterns(key)]
        assert all(map(cluster.is_on_storage_disk, patterns))
        for key in keys:
            del cluster.bodies[key]
            cluster.client.delete_object(Bucket=BUCKET, Key=key)
        if is_periodic:
            wait_until(lambda: not any(map(cluster.is_on_storage_disk, patterns)))
        else:
            cluster.check_admin("reclaim")
            assert not any(map(cluster.is_on_storage_disk, patterns))
        assert cluster.is_fully_redundant()
        cluster.verify_objects()
