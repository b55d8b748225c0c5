"""A forked PyArrow worker's upload must be applied if its close() returns.

Two workers open a stream to the same key. Worker 1 writes and closes, boto3 overwrites the key,
and only then worker 2 writes the same bytes and closes. No fault is injected. --control starts the
workers with "spawn".
"""

import collections
import multiprocessing

from case import run_case
from pyarrow.fs import S3FileSystem
from support import Cluster


def run_worker(connection, options):
    file_system = S3FileSystem(**options)
    while path := connection.recv():
        try:
            with file_system.open_output_stream(path) as stream:
                connection.send("opened")
                stream.write(connection.recv())
            connection.send("acknowledged")
        except OSError:
            connection.send("failed")


def check_behaviour(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="ready")
        options = {"access_key": cluster.access_key, "secret_key": cluster.secret_key}
        options |= {"region": "us-east-1", "endpoint_override": cluster.endpoints[0]}
        S3FileSystem(**options).get_file_info("photos/ready")
        context, connections = multiprocessing.get_context("spawn" if is_control else "fork"), []
        for _ in range(2):
            connection, other_end = context.Pipe()
            context.Process(target=run_worker, args=(other_end, options), daemon=True).start()
            connections.append(connection)

        def call_worker(connection, message):
            connection.send(message)
            assert connection.poll(30)
            return connection.recv()

        results = collections.Counter()
        for index in range(10):
            target = {"Bucket": "photos", "Key": f"state-{index}"}
            for connection in connections:
                assert call_worker(connection, f"photos/state-{index}") == "opened"
            assert call_worker(connections[0], b"done") == "acknowledged"
            client.put_object(**target, Body=b"busy")
            result = call_worker(connections[1], b"done")
            results[result, client.get_object(**target)["Body"].read()] += 1
        is_correct = ("acknowledged", b"busy") not in results
        return is_correct, f"uploads of b'done' by (result, later GET): {dict(results)}"


if __name__ == "__main__":
    run_case(check_behaviour)
