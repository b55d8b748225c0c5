"""A storage node notices a group file that has disappeared while it was stopped."""

import json
import signal
from pathlib import Path

import pytest
from operated_cluster import OperatedCluster

from cluster_health import wait_until_healthy
from s3_clients import create_client


def list_group_files(node):
    paths = sorted(Path(node["data_directory"]).glob("*.group"))
    return [path for path in paths if path.stat().st_size > 0]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_group_that_disappears_while_its_node_is_down_is_rebuilt(tmp_path, signal_number):
    with OperatedCluster(tmp_path, "--storage-args=--group-size=1MiB") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        for index in range(60):
            client.put_object(Bucket="photos", Key=str(index), Body=bytes(200_000))
        wait_until_healthy(cluster)
        node = max(cluster.list_nodes("storage"), key=lambda node: len(list_group_files(node)))
        cluster.stop_node(node, signal_number)
        # The shutdown marker already covers the last two groups.
        assert len(list_group_files(node)) > 3
        list_group_files(node)[0].unlink()
        cluster.start_node(node)
        wait_until_healthy(cluster)
        report = json.loads(cluster.run("admin", "fsck", "--check-only", "--json").stdout)
        assert (report["chunk_count"], report["degraded_chunk_count"]) == (60, 0)
