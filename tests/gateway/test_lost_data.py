"""A read of lost bytes is an error that the operator sees, and never a reason to retry."""

import os
import random
import subprocess

from local_cluster import BINARY, LocalCluster, wait_until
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
