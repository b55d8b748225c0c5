"""An operation that the gateway does not serve never runs as another one."""

import pytest

from s3_clients import read_object, send_raw_request


@pytest.mark.parametrize(
    ("method", "query"),
    [
        ("PUT", "annotation"),
        ("PUT", "encryption"),
        ("PUT", "renameObject"),
        ("PUT", "uploads"),
        ("PUT", "partNumber=1"),
        ("PUT", "futureOperation"),
        ("DELETE", "annotation"),
        ("DELETE", "acl"),
        ("GET", "annotation"),
    ],
)
def test_unknown_object_operation_changes_nothing(cluster, writer, bucket, method, query):
    writer.put_object(Bucket=bucket, Key="photo", Body=b"kept")
    assert send_raw_request(cluster, method, f"/{bucket}/photo?{query}")[0] == 501
    assert read_object(writer, bucket, "photo") == b"kept"


def test_unknown_bucket_operation_keeps_the_bucket(cluster, writer, bucket):
    assert send_raw_request(cluster, "DELETE", f"/{bucket}?metadataConfiguration")[0] == 501
    writer.head_bucket(Bucket=bucket)


def test_custom_parameters_are_ignored(cluster, bucket):
    path = f"/{bucket}/photo?Cache-Control=private&x-user=1"
    assert send_raw_request(cluster, "PUT", path, b"new")[0] == 200
    assert send_raw_request(cluster, "GET", f"/{bucket}/photo?version=2") == (200, b"new")
