"""S3 clients that can reach only the test cluster."""

import contextlib
import json
import os
import socket
from http.client import HTTPResponse
from urllib.parse import urlsplit

import boto3
import pytest
import urllib3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError


def create_client(cluster, gateway_index=0, key=None, endpoint=None, **config):
    key = key or cluster.manifest
    return boto3.session.Session().client(
        "s3",
        endpoint_url=endpoint or cluster.manifest["endpoints"][gateway_index],
        region_name=cluster.manifest["region"],
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        config=Config(**config),
    )


def create_environment(cluster):
    return os.environ | {
        "AWS_ACCESS_KEY_ID": cluster.manifest["access_key"],
        "AWS_SECRET_ACCESS_KEY": cluster.manifest["secret_key"],
        "AWS_DEFAULT_REGION": cluster.manifest["region"],
        "AWS_REGION": cluster.manifest["region"],
    }


def run_key_command(cluster, *arguments):
    result = cluster.run_admin(*arguments, f"--cluster={cluster.manifest_file}")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def read_object(client, bucket, key, **arguments):
    return client.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()


def list_keys(client, bucket, **arguments):
    response = client.list_objects_v2(Bucket=bucket, **arguments)
    return [item["Key"] for item in response.get("Contents", [])]


def set_versioning(client, bucket, status):
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def put_version(client, bucket, key, body=b""):
    return client.put_object(Bucket=bucket, Key=key, Body=body)["VersionId"]


def list_versions(client, bucket):
    """The key and ID of each version, without delete markers."""
    response = client.list_object_versions(Bucket=bucket)
    return [(item["Key"], item["VersionId"]) for item in response.get("Versions", [])]


def send_unsigned_request(method, url, **arguments):
    return urllib3.request(method, url, retries=False, timeout=60, **arguments)


@contextlib.contextmanager
def expect_error(code):
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code


def send_raw_request(cluster, method, path, body=b"", headers=None, gateway_index=0):
    """Signs and sends exactly these bytes, and returns the status and the response body."""
    url = cluster.manifest["endpoints"][gateway_index] + path
    target = urlsplit(url)
    headers = {
        "Host": target.netloc,
        "Content-Length": str(len(body)),
        "X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD",
    } | (headers or {})
    request = AWSRequest(method, url, headers)
    credentials = Credentials(cluster.manifest["access_key"], cluster.manifest["secret_key"])
    SigV4Auth(credentials, "s3", cluster.manifest["region"]).add_auth(request)
    head = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    with socket.create_connection((target.hostname, target.port), timeout=60) as connection:
        connection.sendall(f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body)
        if len(body) < int(headers["Content-Length"]):
            connection.shutdown(socket.SHUT_WR)
        response = HTTPResponse(connection, method=method)
        response.begin()
        return response.status, response.read()
