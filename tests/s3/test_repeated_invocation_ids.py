"""A duplicate is never applied, and never acknowledged if it may be another process's write."""

import contextlib
import datetime
import uuid

import botocore.auth
import pytest
from botocore.exceptions import ClientError

from request_headers import add_headers
from s3_clients import create_client, expect_error, list_keys, read_object, set_versioning

CPP_USER_AGENT = "aws-sdk-cpp/1.11.500"
RUST_USER_AGENT = "aws-sdk-rust/1.3.0 os/linux lang/rust/1.95.0"


@pytest.fixture
def target(bucket):
    return {"Bucket": bucket, "Key": "photo"}


@pytest.fixture
def send_attempt(cluster, target):
    """Sends requests that share one invocation ID, signed at a chosen offset from a fixed time."""
    client = create_client(cluster)
    invocation_id = str(uuid.uuid4())
    start_time = botocore.auth.get_current_datetime()

    def send_request(operation, user_agent, attempt_number=1, offset_seconds=0, **arguments):
        headers = {
            "User-Agent": user_agent,
            "amz-sdk-invocation-id": invocation_id,
            "amz-sdk-request": f"attempt={attempt_number}",
        }
        signed_time = start_time + datetime.timedelta(seconds=offset_seconds)
        with pytest.MonkeyPatch.context() as monkeypatch, add_headers(client, headers):
            monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: signed_time)
            return getattr(client, operation)(**target, **arguments)

    return send_request


@pytest.mark.parametrize("user_agent", ["aws-cli/2", f"{CPP_USER_AGENT} CRTS3NativeClient/0.1.x"])
def test_retry_marked_as_first_attempt_is_not_applied(
    send_attempt, writer, bucket, target, user_agent
):
    etag = send_attempt("put_object", user_agent, Body=b"old")["ETag"]
    writer.put_object(**target, Body=b"new")
    assert send_attempt("put_object", user_agent, offset_seconds=1, Body=b"old")["ETag"] == etag
    assert read_object(writer, bucket, "photo") == b"new"


def test_first_attempt_signed_after_its_retry_is_not_applied(send_attempt, writer, bucket, target):
    send_attempt("put_object", "Boto3", attempt_number=2, Body=b"old")
    writer.put_object(**target, Body=b"new")
    send_attempt("put_object", "Boto3", offset_seconds=5, Body=b"old")
    assert read_object(writer, bucket, "photo") == b"new"


def test_cpp_first_attempt_signed_after_a_retry_is_refused(send_attempt, writer, bucket, target):
    send_attempt("put_object", CPP_USER_AGENT, attempt_number=2, Body=b"old")
    writer.put_object(**target, Body=b"new")
    with expect_error("OperationAborted"):
        send_attempt("put_object", CPP_USER_AGENT, offset_seconds=5, Body=b"old")
    assert read_object(writer, bucket, "photo") == b"new"


@pytest.mark.parametrize("attempt_number", [1, 2])
@pytest.mark.parametrize(
    "operation", ["put_object", "delete_object", "copy_object", "put_object_tagging"]
)
def test_cpp_duplicate_succeeds_only_while_its_effect_holds(
    send_attempt, writer, bucket, target, operation, attempt_number
):
    arguments = {
        "put_object": {"Body": b"old"},
        "copy_object": {"CopySource": f"{bucket}/source"},
        "put_object_tagging": {"Tagging": {"TagSet": [{"Key": "a", "Value": "b"}]}},
    }.get(operation, {})
    for key in "source", "photo":
        writer.put_object(Bucket=bucket, Key=key, Body=b"initial")
    send_attempt(operation, CPP_USER_AGENT, **arguments)
    send_attempt(operation, CPP_USER_AGENT, attempt_number, **arguments)
    writer.put_object(**target, Body=b"new")
    with expect_error("OperationAborted"):
        send_attempt(operation, CPP_USER_AGENT, attempt_number, **arguments)
    assert read_object(writer, bucket, "photo") == b"new"


def test_cpp_duplicate_copy_of_a_changed_source_is_refused(send_attempt, writer, bucket):
    writer.put_object(Bucket=bucket, Key="source", Body=b"old")
    send_attempt("copy_object", CPP_USER_AGENT, CopySource=f"{bucket}/source")
    writer.put_object(Bucket=bucket, Key="source", Body=b"new")
    with expect_error("OperationAborted"):
        send_attempt("copy_object", CPP_USER_AGENT, CopySource=f"{bucket}/source")
    assert read_object(writer, bucket, "photo") == b"old"


def test_cpp_duplicate_gets_no_closed_upload(send_attempt, writer, bucket, target):
    upload_id = send_attempt("create_multipart_upload", CPP_USER_AGENT)["UploadId"]
    writer.abort_multipart_upload(**target, UploadId=upload_id)
    with expect_error("OperationAborted"):
        send_attempt("create_multipart_upload", CPP_USER_AGENT)
    assert list_keys(writer, bucket) == []


@pytest.mark.parametrize("attempt_number", [1, 2])
@pytest.mark.parametrize("operation", ["put_object", "complete_multipart_upload"])
def test_cpp_duplicate_does_not_meet_a_condition_again(
    send_attempt, writer, bucket, target, operation, attempt_number
):
    arguments = {"Body": b"lock"}
    if operation == "complete_multipart_upload":
        upload = {"UploadId": writer.create_multipart_upload(**target)["UploadId"]}
        etag = writer.upload_part(**target, **upload, **arguments, PartNumber=1)["ETag"]
        arguments = upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}
    send_attempt(operation, CPP_USER_AGENT, IfNoneMatch="*", **arguments)
    with expect_error("OperationAborted"):
        send_attempt(operation, CPP_USER_AGENT, attempt_number, IfNoneMatch="*", **arguments)
    assert read_object(writer, bucket, "photo") == b"lock"


@pytest.mark.parametrize("user_agent", [CPP_USER_AGENT, RUST_USER_AGENT])
@pytest.mark.parametrize("operation", ["put_object", "delete_object"])
def test_first_attempt_with_a_new_signature_is_not_applied_again(
    send_attempt, writer, bucket, target, user_agent, operation
):
    """The gateway cannot tell a proxy that signs it again from a forked process."""
    arguments = {"Body": b"old"} if operation == "put_object" else {}
    set_versioning(writer, bucket, "Enabled")
    version_id = send_attempt(operation, user_agent, **arguments)["VersionId"]
    assert send_attempt(operation, user_agent, 1, 1, **arguments)["VersionId"] == version_id
    writer.put_object(**target, Body=b"new")
    with expect_error("OperationAborted"):
        send_attempt(operation, user_agent, 1, 2, **arguments)
    assert read_object(writer, bucket, "photo") == b"new"


@pytest.mark.parametrize("user_agent", [CPP_USER_AGENT, RUST_USER_AGENT])
def test_rejected_request_with_a_new_signature_is_not_applied(
    send_attempt, writer, bucket, target, user_agent
):
    writer.put_object(**target, Body=b"initial")
    with expect_error("PreconditionFailed"):
        send_attempt("put_object", user_agent, IfNoneMatch="*")
    writer.delete_object(**target)
    with expect_error("OperationAborted"):
        send_attempt("put_object", user_agent, 1, 1, IfNoneMatch="*")
    assert list_keys(writer, bucket) == []


@pytest.mark.parametrize("user_agent", [CPP_USER_AGENT, RUST_USER_AGENT])
def test_forked_processes_write_different_bodies_and_get_their_own_uploads(
    send_attempt, writer, bucket, user_agent
):
    upload_ids = set()
    for offset_seconds, body in enumerate([b"first", b"second"]):
        send_attempt("put_object", user_agent, 1, offset_seconds, Body=body)
        assert read_object(writer, bucket, "photo") == body
        upload = send_attempt("create_multipart_upload", user_agent, 1, offset_seconds)
        upload_ids.add(upload["UploadId"])
    assert len(upload_ids) == 2


@pytest.mark.parametrize("condition", [{}, {"IfNoneMatch": "*"}])
def test_rust_retry_gets_its_original_success(send_attempt, writer, bucket, target, condition):
    arguments = {"Body": b"old"} | condition
    etag = send_attempt("put_object", RUST_USER_AGENT, **arguments)["ETag"]
    writer.put_object(**target, Body=b"new")
    assert send_attempt("put_object", RUST_USER_AGENT, 2, 1, **arguments)["ETag"] == etag
    assert read_object(writer, bucket, "photo") == b"new"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="known issue")
def test_forked_rust_write_whose_first_attempt_was_lost_is_applied_or_fails(
    send_attempt, writer, bucket, target
):
    """Its requests equal those of the retry in the previous test."""
    send_attempt("put_object", RUST_USER_AGENT, Body=b"worker")
    writer.put_object(**target, Body=b"other client")
    with contextlib.suppress(ClientError):
        send_attempt("put_object", RUST_USER_AGENT, 2, 1, Body=b"worker")
        assert read_object(writer, bucket, "photo") == b"worker"
