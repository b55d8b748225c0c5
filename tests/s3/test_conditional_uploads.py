"""Conditions on CreateMultipartUpload, which minio-go sends for a large conditional PUT."""

import pytest

from request_headers import add_headers
from s3_clients import create_client, expect_error, read_object


def start_upload(client, target, headers):
    """Returns the arguments of the completion."""
    with add_headers(client, headers):
        upload = target | {"UploadId": client.create_multipart_upload(**target)["UploadId"]}
    etag = client.upload_part(**upload, PartNumber=1, Body=b"uploaded")["ETag"]
    return upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}


@pytest.mark.parametrize("repeated", [{}, {"IfNoneMatch": "*"}], ids=["once", "repeated"])
def test_only_one_of_two_exclusive_uploads_completes(cluster, bucket, repeated):
    client, target = create_client(cluster), {"Bucket": bucket, "Key": "video"}
    first, second = (start_upload(client, target, {"If-None-Match": "*"}) for _ in range(2))
    client.complete_multipart_upload(**first, **repeated)
    with expect_error("PreconditionFailed"):
        client.complete_multipart_upload(**second, **repeated)
    with expect_error("PreconditionFailed"):
        start_upload(client, target, {"If-None-Match": "*"})
    assert read_object(client, bucket, "video") == b"uploaded"


def test_upload_does_not_replace_an_object_that_changed_meanwhile(cluster, bucket):
    client, target = create_client(cluster), {"Bucket": bucket, "Key": "video"}
    etag = client.put_object(**target, Body=b"first")["ETag"]
    completion = start_upload(client, target, {"If-Match": etag})
    client.put_object(**target, Body=b"second")
    with expect_error("PreconditionFailed"):
        client.complete_multipart_upload(**completion)
    assert read_object(client, bucket, "video") == b"second"
    client.put_object(**target, Body=b"first")
    client.complete_multipart_upload(**completion)
    assert read_object(client, bucket, "video") == b"uploaded"
