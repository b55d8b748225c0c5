"""P1 to P4 while processes pause, crash and lose their directories under load."""

import shutil
import time

from checked_cluster import CheckedCluster, pause_nodes

# Longer than the request deadline, --down-timeout and the delay before a fence.
PAUSE_SECONDS = 2.3


def test_each_role_and_the_whole_cluster_pause_and_crash(tmp_path):
    with CheckedCluster(tmp_path) as cluster, cluster.check_promises(duration_seconds=20):
        for select_nodes in [
            lambda: cluster.list_nodes("gateway")[:1],
            lambda: cluster.list_nodes("storage")[:2],
            lambda: [cluster.find_replicas()[0]],
            cluster.list_nodes,
        ]:
            with pause_nodes(select_nodes()):
                time.sleep(PAUSE_SECONDS)
            time.sleep(0.5)
            with cluster.crash_nodes(select_nodes()):
                time.sleep(0.7)
            cluster.wait_until_ready()


def test_one_index_and_two_storage_directories_are_rolled_back_and_then_wiped(tmp_path):
    with CheckedCluster(tmp_path / "data") as cluster, cluster.check_promises(duration_seconds=12):
        nodes = [cluster.find_replicas()[0], *cluster.list_nodes("storage")[:2]]
        with pause_nodes(nodes):
            for node in nodes:
                shutil.copytree(node["data_directory"], tmp_path / node["name"])
        time.sleep(2)
        with cluster.crash_nodes(nodes):
            for node in nodes:
                shutil.rmtree(node["data_directory"])
                shutil.move(tmp_path / node["name"], node["data_directory"])
        cluster.wait_until_ready()
        cluster.wait_for_full_redundancy()

        nodes = [cluster.find_replicas("controller")[0], *cluster.list_nodes("storage")[2:4]]
        with cluster.crash_nodes(nodes):
            for node in nodes:
                shutil.rmtree(node["data_directory"])
