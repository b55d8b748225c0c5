"""A small cluster, SSE-C through a trusted proxy address, and error codes as values."""

import json
import re

from botocore.exceptions import ClientError
from support import Cluster, Target

BUCKET = "photos"


def create_cluster(directory, *arguments, gateway_arguments=""):
    gateway_arguments = f"--gateway-args=--trusted-proxy 127.0.0.1 {gateway_arguments}"
    return Cluster(
        directory / "cluster", "--shards=4", "--storage-nodes=6", gateway_arguments, *arguments
    )


def create_forwarded_client(target, endpoint_index=0, **options):
    """Returns a client whose requests arrive as from a load balancer that terminates TLS."""

    def add_headers(request, **_):
        request.headers["X-Forwarded-Proto"] = "https"
        request.headers["X-Forwarded-For"] = "192.0.2.1"

    client = target.create_client(endpoint_index, **options)
    client.meta.events.register("before-send.s3", add_headers)
    return client


def get_error_code(operation, **parameters):
    """Returns None if `operation` succeeds."""
    try:
        operation(**parameters)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


def describe_response(response):
    status, _, body = response
    code = re.search(rb"<Code>(\w+)</Code>", body)
    return f"{status} {code[1].decode()}" if code else str(status)


def run_admin(cluster, *arguments):
    result = cluster.run_command("admin", *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"admin {arguments} failed: {result.stderr}")
    return result.stdout


def create_key(cluster, name, *scopes):
    key = json.loads(run_admin(cluster, "create-key", name, *scopes))
    return Target(cluster.endpoints, key["access_key"], key["secret_key"])


def list_keys(client, bucket=BUCKET):
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket).get("Contents", [])]
