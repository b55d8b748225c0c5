"""The upgrade procedures of docs/operations.md, from GROUPSTORE_PREVIOUS_BINARY to this build."""

import os

import pytest
from checked_cluster import CheckedCluster

from local_cluster import BINARY

PREVIOUS_BINARY = os.environ.get("GROUPSTORE_PREVIOUS_BINARY")
pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY, reason="GROUPSTORE_PREVIOUS_BINARY is not set")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Runs the previous release. Each node runs this build after its next restart."""
    monkeypatch.setattr("local_cluster.BINARY", PREVIOUS_BINARY)
    with CheckedCluster(tmp_path) as cluster:
        monkeypatch.undo()
        for node in cluster.list_nodes():
            node["command"][0] = BINARY
        yield cluster


def restart_nodes(cluster, nodes):
    for node in nodes:
        cluster.stop_node(node)
        cluster.start_node(node)


@pytest.mark.parametrize("order", ["index,storage,gateway", "gateway,storage,index"])
def test_rolling_upgrade_fails_no_put(cluster, order):
    nodes = [node for role in order.split(",") for node in cluster.list_nodes(role)]
    # As behind a load balancer, the load without retries avoids a restarting gateway.
    loaded_gateway = cluster.list_nodes("gateway")[order.endswith("gateway")]
    cluster.manifest["endpoints"].sort(key=lambda url: loaded_gateway["s3_address"] not in url)
    nodes.remove(loaded_gateway)
    with cluster.check_promises(duration_seconds=30):
        if order.startswith("gateway"):
            restart_nodes(cluster, [loaded_gateway])
        for node in nodes:
            with cluster.run_load():
                restart_nodes(cluster, [node])
        restart_nodes(cluster, [loaded_gateway])


def test_mixed_versions_move_replicas_and_fragments_in_both_directions(cluster):
    with cluster.check_promises(duration_seconds=30):
        restart_nodes(cluster, cluster.list_nodes()[1::2])
        cluster.add_node("index")
        for name in "index-0", "storage-0", "storage-1":
            cluster.check_output("admin", "drain", name)
        cluster.check_output("admin", "cancel-drain", "index-0")
        restart_nodes(cluster, [cluster.get_node("index-0")])
        cluster.check_output("admin", "drain", "index-1")
        cluster.check_output("admin", "reclaim")


def test_all_nodes_are_killed_and_restart_as_this_build(cluster):
    with cluster.check_promises(duration_seconds=15), cluster.crash_nodes(cluster.list_nodes()):
        pass
