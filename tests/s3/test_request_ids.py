"""Every batch and multi-step operation, sent twice under each kind of request ID."""

import uuid

import pytest

from request_headers import add_headers
from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    list_versions,
    put_version,
    read_object,
    set_versioning,
)

INVOCATION_ID = "amz-sdk-invocation-id"
ATTEMPT = "amz-sdk-request"
# The header that carries the ID, and `amz-sdk-request` of the request that is applied.
ID_KINDS = {
    "idempotency-key": ("Idempotency-Key", None),
    "first-attempt": (INVOCATION_ID, "attempt=1"),
    "retry": (INVOCATION_ID, "attempt=2"),
    "unmarked": (INVOCATION_ID, None),
    "legacy": ("aws-sdk-invocation-id", None),
}


class Sender:
    def __init__(self, cluster, kind):
        self.clients = [create_client(cluster, index) for index in range(2)]
        self.id_header, self.attempt = ID_KINDS[kind]
        self.invocation_id = str(uuid.uuid4())

    def send_twice(self, operation, intervene=lambda: None, **arguments):
        """Returns the response, which must be equal both times."""
        # The AWS CRT shares an invocation ID among steps, but a key means one request.
        is_exact = self.id_header == "Idempotency-Key"
        headers = {INVOCATION_ID: None}
        headers[self.id_header] = str(uuid.uuid4()) if is_exact else self.invocation_id

        def send_request(client, attempt):
            with add_headers(client, headers | {ATTEMPT: attempt}):
                response = getattr(client, operation)(**arguments)
            # A location names its gateway, and the duplicate of a completion omits the encryption.
            return response | dict.fromkeys(
                ["ResponseMetadata", "Location", "ServerSideEncryption"]
            )

        response = send_request(self.clients[0], self.attempt)
        intervene()
        assert send_request(self.clients[1], self.attempt and "attempt=3") == response
        return response


@pytest.fixture(params=ID_KINDS)
def sender(request, cluster):
    return Sender(cluster, request.param)


def test_batch_deletes_each_version_of_a_key_once(sender, writer, bucket):
    def write_null_version():
        assert list_versions(writer, bucket) == []
        set_versioning(writer, bucket, "Suspended")
        writer.put_object(Bucket=bucket, Key="photo", Body=b"new")

    writer.put_object(Bucket=bucket, Key="photo")
    set_versioning(writer, bucket, "Enabled")
    version_ids = [*(put_version(writer, bucket, "photo") for _ in range(4)), "null"]
    objects = [{"Key": "photo", "VersionId": version_id} for version_id in version_ids]
    response = sender.send_twice(
        "delete_objects", write_null_version, Bucket=bucket, Delete={"Objects": objects}
    )
    assert (response["Deleted"], response.get("Errors")) == (objects, None)
    assert read_object(writer, bucket, "photo") == b"new"


def test_batch_mixes_markers_versions_conditions_and_repetitions(sender, writer, bucket):
    set_versioning(writer, bucket, "Enabled")
    old_id, kept_id = (put_version(writer, bucket, "photo") for _ in range(2))
    version = {"Key": "photo", "VersionId": old_id}
    failing = {"Key": "photo", "VersionId": kept_id, "ETag": "0" * 32}
    objects = [{"Key": "photo"}, version, failing, {"Key": "photo"}, version]
    objects.append(failing | {"ETag": "1" * 32})
    response = sender.send_twice("delete_objects", Bucket=bucket, Delete={"Objects": objects})
    assert [error["Code"] for error in response["Errors"]] == ["PreconditionFailed"] * 2
    assert len(response["Deleted"]) == 4
    assert list_versions(writer, bucket) == [("photo", kept_id)]
    assert len(writer.list_object_versions(Bucket=bucket)["DeleteMarkers"]) == 1


def test_each_step_of_an_upload_is_applied_once(sender, writer, bucket):
    set_versioning(writer, bucket, "Enabled")
    target, source = ({"Bucket": bucket, "Key": key} for key in ("video", "source"))
    first_part = bytes(5 << 20)
    source["VersionId"] = put_version(writer, bucket, "source", first_part)
    upload = target | {
        "UploadId": sender.send_twice("create_multipart_upload", **target)["UploadId"]
    }
    copied = sender.send_twice(
        "upload_part_copy",
        lambda: writer.delete_object(**source),
        **upload,
        PartNumber=1,
        CopySource=source,
    )
    uploaded = sender.send_twice("upload_part", **upload, PartNumber=2, Body=b"tail")
    etags = [copied["CopyPartResult"]["ETag"], uploaded["ETag"]]
    parts = [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, 1)]
    completed = sender.send_twice(
        "complete_multipart_upload",
        lambda: writer.delete_object(**target),
        **upload,
        MultipartUpload={"Parts": parts},
    )
    assert list_keys(writer, bucket) == []
    body = read_object(writer, bucket, "video", VersionId=completed["VersionId"])
    assert body == first_part + b"tail"
    assert "Uploads" not in writer.list_multipart_uploads(Bucket=bucket)


def test_abort_is_applied_once(sender, writer, bucket):
    target = {"Bucket": bucket, "Key": "video"}
    upload_id = sender.send_twice("create_multipart_upload", **target)["UploadId"]
    sender.send_twice("abort_multipart_upload", **target, UploadId=upload_id)
    assert "Uploads" not in writer.list_multipart_uploads(Bucket=bucket)


@pytest.mark.parametrize("operation", ["put_object", "upload_part"])
def test_request_id_is_bound_to_its_checksum_algorithm(cluster, bucket, operation):
    client, arguments = create_client(cluster), {"Bucket": bucket, "Key": "photo"}
    if operation == "upload_part":
        arguments["UploadId"] = client.create_multipart_upload(**arguments)["UploadId"]
        arguments["PartNumber"] = 1
    with add_headers(client, {"Idempotency-Key": "1"}):
        getattr(client, operation)(**arguments, Body=b"photo", ChecksumAlgorithm="SHA1")
        with expect_error("IdempotencyParameterMismatch"):
            getattr(client, operation)(**arguments, Body=b"photo", ChecksumAlgorithm="SHA256")
