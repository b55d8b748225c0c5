"""DeleteObjects requests that wait for a stalled shard block no deletion on the other shards."""

import os
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, send_raw_request


@pytest.mark.parametrize(("memory_budget", "client_count"), [("16GiB", 100), ("256MiB", 40)])
def test_stalled_batches_block_no_healthy_shard(tmp_path, memory_budget, client_count):
    arguments = "--storage-nodes=3", "--gateways=1", "--shards=12", "--index-nodes=5"
    gateway_arguments = f"--gateway-args=--memory-budget={memory_budget}"
    is_finished = threading.Event()
    batch_statuses = Counter()

    def delete_key(key):
        return send_raw_request(cluster, "DELETE", f"/photos/{key}")[0]

    def delete_keys(keys):
        objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys)
        document = f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()
        return send_raw_request(cluster, "POST", "/photos?delete=", document)[0]

    def send_batches(client_index):
        time.sleep(client_index / client_count)
        while not is_finished.is_set():
            batch_statuses[delete_keys(range(1000))] += 1
            is_finished.wait(1)

    with (
        LocalCluster(tmp_path, *arguments, gateway_arguments) as cluster,
        ThreadPoolExecutor(client_count) as pool,
    ):
        create_client(cluster).create_bucket(Bucket="photos")
        create_client(cluster).put_object(Bucket="photos", Key="ready")
        paused_nodes = cluster.list_nodes("index")[-2:]
        try:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            # The shards that have a quorum elect their leaders meanwhile.
            for _ in range(3):
                statuses = list(pool.map(delete_key, range(40)))
            healthy_keys = [key for key, status in enumerate(statuses) if status == 204]
            assert 0 < len(healthy_keys) < 40, statuses
            batches = pool.map(send_batches, range(client_count))
            wait_until(lambda: batch_statuses[503] >= client_count, 30)
            for key in healthy_keys[:10]:
                assert delete_key(key) == 204
                assert delete_keys([key]) == delete_keys(healthy_keys * 3) == 200
                time.sleep(0.2)
            assert set(batch_statuses) == {503}
        finally:
            is_finished.set()
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGCONT)
        list(batches)
        wait_until(lambda: delete_keys(range(1000)) == 200, 30)
