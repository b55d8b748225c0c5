"""A read of lost bytes is an error that the operator sees, and never a reason to retry."""

import os
import random
import shutil
import subprocess

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from local_cluster import BINARY, LocalCluster, wait_until
from operations.operated_cluster import OperatedCluster
from s3_clients import create_client, expect_error, read_object

LOST_METRIC = 'groupstore_events_total{event="data_lost"}'
PROBLEM_METRIC = 'groupstore_problems{name="data_lost"}'
# Replicated, erasure-coded, and several chunks.
SIZES = [3000, 200_000, 5_000_000]


def test_truncated_group_files_give_internal_errors_and_a_problem_until_deletion(tmp_path):
    with LocalCluster(tmp_path, "--gateway-args=--download-grace=0s") as cluster:
        client = create_client(cluster, retries={"total_max_attempts": 1})
        client.create_bucket(Bucket="photos")
        for size in SIZES:
            client.put_object(Bucket="photos", Key=str(size), Body=random.Random(0).randbytes(size))
        for path in tmp_path.rglob("*.group"):
            os.truncate(path, 0)

        def is_refused(key):
            try:
                read_object(client, "photos", key)
            except client.exceptions.ClientError:
                return True
            return False

        for key in map(str, SIZES):
            # Storage nodes and the gateway cache recent bytes for a few seconds.
            wait_until(lambda key=key: is_refused(key))
            with expect_error("InternalError"):
                read_object(client, "photos", key)
        assert cluster.sum_metrics("gateway")[LOST_METRIC] >= len(SIZES)
        command = [BINARY, "status", f"--cluster={cluster.directory}"]
        wait_until(
            lambda: (
                b"bytes are lost"
                in subprocess.run(command, capture_output=True, check=False).stdout
            )
        )

        for size in SIZES:
            client.delete_object(Bucket="photos", Key=str(size))
        wait_until(lambda: cluster.sum_metrics("gateway")[PROBLEM_METRIC] == 0)


def test_wiped_disks_give_an_internal_error_but_stopped_nodes_do_not(tmp_path):
    def get_error_code():
        try:
            read_object(client, "photos", "photo")
        except ClientError as error:
            return error.response["Error"]["Code"]
        return None

    with OperatedCluster(
        tmp_path, "--storage-nodes=3", "--index-args=--repair-delay=1s"
    ) as cluster:
        client = create_client(cluster, retries={"total_max_attempts": 1})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="photo", Body=b"photo")
        *wiped_nodes, stopped_node = cluster.list_nodes("storage")
        cluster.kill_nodes(cluster.list_nodes("storage"))
        for node in wiped_nodes:
            shutil.rmtree(node["data_directory"])
            cluster.start_node(node)
        wait_until(
            lambda: [d["state"] for d in cluster.get_map()["disks"].values()].count("lost") > 1
        )
        assert get_error_code() == "SlowDown"

        shutil.rmtree(stopped_node["data_directory"])
        cluster.start_node(stopped_node)
        wait_until(lambda: get_error_code() == "InternalError", timeout_seconds=30)
        assert cluster.sum_metrics("gateway")[PROBLEM_METRIC] == 1


def test_download_that_is_aborted_by_lost_bytes_counts_as_a_failed_request(tmp_path):
    def count_failures():
        return sum(
            count
            for name, count in cluster.sum_metrics("gateway").items()
            if name.startswith("groupstore_failed_requests_total")
            and 'operation="GetObject"' in name
            and 'reason="internal_error"' in name
        )

    with OperatedCluster(tmp_path) as cluster:
        client = create_client(cluster, retries={"total_max_attempts": 1})
        client.create_bucket(Bucket="photos")
        # More than the gateway reads ahead.
        client.put_object(Bucket="photos", Key="video", Body=bytes(80 << 20))
        client.get_object(Bucket="photos", Key="video")["Body"].close()
        response = client.get_object(Bucket="photos", Key="video")
        assert count_failures() == 0
        for path in tmp_path.rglob("*.group"):
            os.truncate(path, 0)
        # Storage nodes keep recent fragments in memory.
        cluster.kill_nodes(cluster.list_nodes("storage"))
        for node in cluster.list_nodes("storage"):
            cluster.start_node(node)
        with pytest.raises(BotoCoreError):
            response["Body"].read()
        wait_until(lambda: count_failures() == 1)
