"""A forked PyArrow worker's copy must not get NoSuchKey after its source's PUT was acknowledged.

In each of 10 rounds, worker 1 copies a source that does not exist yet, boto3 uploads the source,
and worker 2 copies it. No fault is injected. --control starts the workers with "spawn".
With --retry, a proxy answers worker 1's first attempt with SlowDown, and worker 2 starts 3 s later.
"""

import collections
import multiprocessing
import sys
import time

from case import run_case
from http_proxy import Proxy
from pyarrow.fs import S3FileSystem
from support import Cluster

IS_RETRIED = "--retry" in sys.argv
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"


def run_worker(connection, options):
    file_system = S3FileSystem(**options)
    while paths := connection.recv():
        try:
            file_system.copy_file(*paths)
            connection.send("copied")
        except OSError as error:
            connection.send("NoSuchKey" if "NO_SUCH_KEY" in str(error) else str(error))


def check_behaviour(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="ready")
        options = {"access_key": cluster.access_key, "secret_key": cluster.secret_key}
        options |= {"region": "us-east-1", "endpoint_override": cluster.endpoints[0]}
        S3FileSystem(**options).get_file_info("photos/ready")

        def refuse_first_attempt(request):
            is_first = "attempt=1" in request.headers["amz-sdk-request"]
            return SLOW_DOWN if is_first else request.send_to(cluster.endpoints[0])

        context, connections = multiprocessing.get_context("spawn" if is_control else "fork"), []
        proxy_options = {"endpoint_override": Proxy(refuse_first_attempt).endpoint}
        for worker_options in options | (proxy_options if IS_RETRIED else {}), options:
            connection, other_end = context.Pipe()
            context.Process(
                target=run_worker, args=(other_end, worker_options), daemon=True
            ).start()
            connections.append(connection)

        def copy_object(connection, index):
            connection.send((f"photos/source-{index}", f"photos/copy-{index}"))
            assert connection.poll(30)
            return connection.recv()

        results = collections.Counter()
        for index in range(10):
            assert (result := copy_object(connections[0], index)) == "NoSuchKey", result
            client.put_object(Bucket="photos", Key=f"source-{index}", Body=b"photo")
            time.sleep(3 if IS_RETRIED else 0)
            results[copy_object(connections[1], index)] += 1
        return "NoSuchKey" not in results, f"copies of an existing source: {dict(results)}"


if __name__ == "__main__":
    run_case(check_behaviour)
