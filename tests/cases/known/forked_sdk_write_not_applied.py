"""A write that a forked pyarrow worker got acknowledged must be applied. Needs pyarrow.

Two forked workers repeat the C++ SDK's invocation IDs. In each of 10 rounds, worker 1 deletes a
key, boto3 writes it again, and then worker 2 deletes it. No fault is injected. --control starts the
workers with "spawn", and then none may fail. Otherwise only worker 2 may fail, and only with
OperationAborted and without an effect.
"""

import collections
import multiprocessing

import pyarrow.fs
from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, read_object, run_case


def create_filesystem(address, credential):
    return pyarrow.fs.S3FileSystem(
        access_key=credential["access_key"],
        secret_key=credential["secret_key"],
        region="us-east-1",
        scheme="http",
        endpoint_override=address,
    )


def run_worker(connection, address, credential):
    filesystem = create_filesystem(address, credential)
    while command := connection.recv():
        try:
            getattr(filesystem, command[0])(*command[1:])
            connection.send("acknowledged")
        except OSError as error:
            connection.send(str(error))


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        arguments = cluster.get_address("gateway-0", "s3"), cluster.credential
        put_objects(client, "photos", {"ready": b"ready"})
        create_filesystem(*arguments).get_file_info("photos/ready")
        context, connections = multiprocessing.get_context("spawn" if IS_CONTROL else "fork"), []
        for _ in range(2):
            connection, worker_connection = context.Pipe()
            context.Process(
                target=run_worker, args=(worker_connection, *arguments), daemon=True
            ).start()
            connections.append(connection)
        unapplied_counts = collections.Counter()
        for number in range(10):
            key = f"state-{number}"
            for command, expected in (
                (("delete_file", f"photos/{key}"), "NoSuchKey"),
                (("copy_file", "photos/ready", f"photos/{key}"), b"ready"),
            ):
                for connection in connections:
                    put_objects(client, "photos", {key: b"busy"})
                    connection.send(command)
                    assert connection.poll(30)
                    result, body = connection.recv(), read_object(client, "photos", key)
                    if result == "acknowledged":
                        unapplied_counts[command[0]] += body != expected
                    elif (
                        IS_CONTROL
                        or connection is connections[0]
                        or "OperationAborted" not in result
                        or body != b"busy"
                    ):
                        return True, f"{command=} failed with {result=}, and left {body=}"
        for connection in connections:
            connection.send(None)
        return any(
            unapplied_counts.values()
        ), f"acknowledged and not applied, of 10 each: {dict(unapplied_counts)}"


if __name__ == "__main__":
    run_case(find_violation)
