"""The messages of the `raft` library reach the node's log."""

from pathlib import Path

from local_cluster import LocalCluster


def test_debug_log_describes_elections(tmp_path):
    arguments = "--shards=1", "--storage-nodes=3", "--gateways=1"
    with LocalCluster(tmp_path, *arguments, variables={"GROUPSTORE_LOG": "debug"}) as cluster:
        logs = [Path(node["log_file"]).read_text() for node in cluster.list_nodes("index")]
    assert any("became leader at term" in log for log in logs)
