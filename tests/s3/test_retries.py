"""boto3 retries a mutation whose response a proxy dropped, after another client has intervened."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    read_object,
    send_raw_request,
    send_unsigned_request,
)


@contextlib.contextmanager
def drop_first_response(cluster, intervene, expected_statuses=None):
    statuses = []

    class Proxy(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            url = cluster.manifest["endpoints"][len(statuses) % 2] + self.path
            response = send_unsigned_request(
                self.command, url, body=body, headers=dict(self.headers)
            )
            if response.status != 503:
                statuses.append(response.status)
                if len(statuses) == 1:
                    intervene()
                    self.close_connection = True
                    return
            self.send_response_only(response.status)
            for name, value in response.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.data)

        do_PUT = do_POST = do_DELETE = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield create_client(cluster, endpoint=f"http://127.0.0.1:{proxy.server_port}")
        finally:
            proxy.shutdown()
    assert statuses == (expected_statuses or [statuses[0]] * 2)


@pytest.fixture
def target(bucket):
    return {"Bucket": bucket, "Key": "photo"}


@pytest.mark.parametrize(
    ("operation", "arguments"),
    [
        ("put_object", {"Key": "photo", "Body": b"old"}),
        ("put_object", {"Key": "photo", "Body": bytes(9 << 20)}),
        ("delete_object", {"Key": "photo"}),
        ("delete_objects", {"Delete": {"Objects": [{"Key": "photo"}, {"Key": "absent"}]}}),
        ("put_object_tagging", {"Key": "photo", "Tagging": {"TagSet": []}}),
    ],
)
def test_retry_leaves_a_newer_object_unchanged(
    cluster, writer, bucket, target, operation, arguments
):
    def overwrite_object():
        writer.put_object(**target, Body=b"new", Tagging="a=b")

    writer.put_object(**target, Body=b"initial")
    with drop_first_response(cluster, overwrite_object) as client:
        getattr(client, operation)(Bucket=bucket, **arguments)
    current = writer.get_object(**target)
    assert (current["Body"].read(), current["TagCount"]) == (b"new", 1)


def test_failed_condition_stays_failed(cluster, writer, bucket, target):
    writer.put_object(**target, Body=b"initial")
    with (
        drop_first_response(cluster, lambda: writer.delete_object(**target)) as client,
        expect_error("PreconditionFailed"),
    ):
        client.put_object(**target, Body=b"second", IfNoneMatch="*")
    assert list_keys(writer, bucket) == []


@pytest.mark.parametrize("change", ["put_object", "delete_object"])
def test_copy_ignores_a_change_of_its_source(cluster, writer, bucket, target, change):
    etag = writer.put_object(**target, Body=b"original")["ETag"]
    with drop_first_response(cluster, lambda: getattr(writer, change)(**target)) as client:
        response = client.copy_object(Bucket=bucket, Key="copy", CopySource=target)
    assert response["CopyObjectResult"]["ETag"] == etag
    assert read_object(writer, bucket, "copy") == b"original"


def test_each_multipart_step_is_applied_once(cluster, writer, bucket, target):
    with drop_first_response(cluster, lambda: None) as client:
        upload = target | {"UploadId": client.create_multipart_upload(**target)["UploadId"]}
    (listed,) = writer.list_multipart_uploads(Bucket=bucket)["Uploads"]
    assert listed["UploadId"] == upload["UploadId"]

    part = upload | {"PartNumber": 1}
    with drop_first_response(cluster, lambda: writer.upload_part(**part, Body=b"newer")) as client:
        client.upload_part(**part, Body=b"old")
    (stored,) = writer.list_parts(**upload)["Parts"]
    assert stored["Size"] == len(b"newer")

    parts = {"Parts": [{"PartNumber": 1, "ETag": stored["ETag"]}]}
    with drop_first_response(cluster, lambda: writer.delete_object(**target)) as client:
        assert "-1" in client.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]
    assert list_keys(writer, bucket) == []


def test_part_gets_its_original_response_after_an_abort(cluster, writer, target):
    upload = target | {"UploadId": writer.create_multipart_upload(**target)["UploadId"]}
    etag = writer.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    with drop_first_response(cluster, lambda: writer.abort_multipart_upload(**upload)) as client:
        assert client.upload_part(**upload, PartNumber=2, Body=b"part")["ETag"] == etag


def test_retried_bucket_deletion_keeps_a_new_bucket_that_holds_objects(
    cluster, writer, reader, bucket, target
):
    def recreate_bucket():
        writer.create_bucket(Bucket=bucket)
        writer.put_object(**target, Body=b"new")

    # The gateway that receives the retry has cached the first bucket's ID.
    assert list_keys(reader, bucket) == []
    with drop_first_response(cluster, recreate_bucket, expected_statuses=[204, 204]) as client:
        client.delete_bucket(Bucket=bucket)
    assert read_object(reader, bucket, "photo") == b"new"


def test_idempotency_header_does_not_override_the_parameter(cluster, writer, bucket, target):
    path = f"/{bucket}/photo?Idempotency-Key=1"
    assert send_raw_request(cluster, "PUT", path, b"old")[0] == 200
    writer.put_object(**target, Body=b"new")
    assert send_raw_request(cluster, "PUT", path, b"old", {"Idempotency-Key": "2"})[0] == 200
    assert read_object(writer, bucket, "photo") == b"new"


@pytest.mark.parametrize(("method", "body", "status"), [("PUT", b"old", 200), ("DELETE", b"", 204)])
def test_retry_leaves_an_object_of_a_recreated_bucket_unchanged(
    cluster, writer, bucket, target, method, body, status
):
    request = (cluster, method, f"/{bucket}/photo", body, {"Idempotency-Key": "1"})
    assert send_raw_request(*request)[0] == status
    for _ in range(3):
        writer.delete_object(**target)
        writer.delete_bucket(Bucket=bucket)
        writer.create_bucket(Bucket=bucket)
        writer.put_object(**target, Body=b"new")
        assert send_raw_request(*request)[0] == status
        assert read_object(writer, bucket, "photo") == b"new"


def test_retried_bucket_deletion_gets_its_success_while_the_name_is_free(cluster, bucket):
    request = (cluster, "DELETE", f"/{bucket}", b"")
    statuses = [send_raw_request(*request, {"Idempotency-Key": key})[0] for key in "112"]
    assert statuses == [204, 204, 404]


def test_retried_bucket_creation_does_not_undo_a_deletion(cluster, writer, bucket):
    writer.delete_bucket(Bucket=bucket)
    request = (cluster, "PUT", f"/{bucket}", b"", {"Idempotency-Key": "1"})
    assert send_raw_request(*request)[0] == 200
    writer.delete_bucket(Bucket=bucket)
    assert send_raw_request(*request)[0] == 200
    with expect_error("NoSuchBucket"):
        writer.list_objects_v2(Bucket=bucket)
