import shutil
from pathlib import Path

import pytest
from operated_cluster import OperatedCluster, is_answering

from cluster_health import wait_until_healthy
from local_cluster import is_running, wait_until


def test_doubling_the_cluster_fails_no_put(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        added = [cluster.add_node(node["role"]) for node in cluster.list_nodes()]
        for node in added:
            if node["role"] == "storage":
                cluster.wait_for_writes(node)
        wait_until(lambda: cluster.list_reported("index", "replica_count") == [3] * 6)
        assert cluster.list_reported("gateway", "state") == ["up", "up"]


def test_dead_voter_is_replaced_and_rebalanced_when_it_returns(tmp_path):
    arguments = "--index-nodes=4", "--index-args=--replace-delay=1s"
    with OperatedCluster(tmp_path, *arguments) as cluster, cluster.run_load():
        assert "index-0" in cluster.get_status()["groups"][0]["voters"]
        cluster.kill_nodes([cluster.get_node("index-0")])
        wait_until(lambda: cluster.list_reported("index", "replica_count") == [0, 6, 6, 6])
        cluster.restart_node(cluster.get_node("index-0"))
        wait_until(lambda: sorted(cluster.list_reported("index", "replica_count")) == [4, 4, 5, 5])


def corrupt_store(directory):
    for path in directory.glob("store/*.sst"):
        path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("damage_directory", [shutil.rmtree, corrupt_store])
def test_damaged_index_node_rejoins_with_a_new_identity(tmp_path, damage_directory):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        node = cluster.get_node("index-0")
        directory = Path(node["data_directory"])
        old_id = cluster.list_reported("index", "node_id")[0]
        cluster.stop_node(node)
        damage_directory(directory)
        cluster.restart_node(node)
        wait_until(lambda: str(old_id) not in cluster.get_map()["nodes"])
        wait_until_healthy(cluster)
        assert cluster.list_reported("index", "replica_count") == [6, 6, 6]
        assert any(directory.glob("damaged-*/store")) == (damage_directory is corrupt_store)
        # Every quorum now needs the new replica.
        cluster.stop_node(cluster.get_node("index-1"))


def test_every_original_index_node_can_be_removed(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        assert "add one first" in cluster.run("admin", "remove", "index-0").stderr
        for node in cluster.list_nodes("index"):
            cluster.add_node("index")
            cluster.check_output("admin", "remove", node["name"])
            wait_until(lambda node=node: node["name"] not in cluster.read_listed_nodes())
            assert not is_running(node["pid"])
        assert cluster.get_status()["groups"][0]["voters"] == ["index-3", "index-4", "index-5"]
        cluster.wait_for_writes(cluster.add_node("storage"))
        # The --join of this node lists only the removed nodes.
        node = cluster.get_node("storage-0")
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.stop_node(node)
        Path(node["data_directory"], "index-addresses").unlink()
        Path(node["log_file"]).unlink()
        cluster.restart_node(node)
        wait_until(lambda: "set --join" in Path(node["log_file"]).read_text())


def test_nodes_find_the_controller_through_a_seed_that_does_not_host_it(tmp_path):
    with OperatedCluster(tmp_path, "--index-nodes=4") as cluster:
        assert "index-3" not in cluster.get_status()["groups"][0]["voters"]
        with cluster.run_load() as verify_objects:
            seed = f"--join={cluster.get_node('index-3')['rpc_address']}"
        cluster.kill_nodes(cluster.list_nodes())
        for node in cluster.list_nodes():
            node["command"] = [seed if "--join" in word else word for word in node["command"]]
            cluster.restart_node(node)
        wait_until(lambda: all(is_answering(node, "/readyz") for node in cluster.list_nodes()))
        verify_objects()


def test_status_names_the_node_that_blocked_shards_wait_for(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        absent, restarted, survivor = cluster.list_nodes("index")
        wait_until(lambda: is_answering(survivor, "/readyz"))
        cluster.kill_nodes([absent, restarted])
        cluster.restart_node(restarted)
        wait_until(lambda: "index-1 waits for index-0," in cluster.check_output("status"))
        status = cluster.get_status()
        assert (status["health"], status["tolerated_index_failures"]) == ("unavailable", 0)
        assert is_answering(restarted, "/livez") and not is_answering(restarted, "/readyz")
        cluster.start_node(absent)
        wait_until_healthy(cluster)
