"""An operation that outlasts the client's read timeout keeps its connection alive."""

import random
import time

from local_cluster import LocalCluster
from s3_clients import create_client, read_object

READ_TIMEOUT_SECONDS = 2.5


def test_copy_outlasts_the_read_timeout(tmp_path):
    with LocalCluster(tmp_path, "--shards=1", "--sync-latency-ms=1") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="videos")
        body = random.Random(0).randbytes(1 << 20) * 256
        client.put_object(Bucket="videos", Key="source", Body=body)
        for node in cluster.list_nodes("storage") + cluster.list_nodes("index"):
            arguments = f"--node={node['rpc_address']}", "150"
            cluster.run_admin("set-sync-latency", *arguments).check_returncode()
        options = {"read_timeout": READ_TIMEOUT_SECONDS, "retries": {"total_max_attempts": 1}}
        start = time.monotonic()
        create_client(cluster, **options).copy_object(
            Bucket="videos", Key="copy", CopySource="videos/source"
        )
        assert time.monotonic() - start > READ_TIMEOUT_SECONDS
        assert read_object(client, "videos", "copy") == body
