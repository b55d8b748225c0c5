"""A bucket whose deletion is committed is absent, although no gateway has finished the deletion."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError
from feed_cluster import FeedCluster

from s3_clients import create_client

# Three more commits follow that of the deletion, and all six must fit in the request's 2 s.
SYNC_LATENCY = "--index-args=--sync-latency-ms=150"


def test_commands_refuse_a_bucket_whose_deletion_is_committed(tmp_path):
    with (
        FeedCluster(tmp_path, "--gateways=1", SYNC_LATENCY) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        bucket, client = cluster.create_bucket(), cluster.create_client()
        deleter = create_client(cluster, retries={"total_max_attempts": 1})

        def delete_bucket():
            with contextlib.suppress(BotoCoreError, ClientError):
                deleter.delete_bucket(Bucket=bucket)

        deletion = pool.submit(delete_bucket)
        while client.list_buckets()["Buckets"]:
            if deletion.done():
                deletion = pool.submit(delete_bucket)
        with cluster.pause_node(cluster.list_nodes("gateway")[0]):
            erase_error = cluster.read_error("admin", "erase", f"{bucket}/alice/", "--no-wait")
            replicate_error = cluster.read_error("admin", "replicate", bucket, "--target=absent")
        for error in [erase_error, replicate_error]:
            assert f'bucket="{bucket}" does not exist' in error
