"""XML bodies, which a gateway holds in memory as a whole, and form files, which it does not."""

import contextlib
import random
import select
import socket
import time
from urllib.parse import urlsplit

import pytest
import urllib3

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, read_object, send_raw_request, send_unsigned_request

MEMORY_BUDGET = 128 << 20
# Half of the part of the document pool that long documents may fill.
MAX_XML_SIZE = MEMORY_BUDGET // 16 * 11 // 16 // 2
DELETE_XML = b"<Delete><Object><Key>photo</Key></Object></Delete>"
TAGGING_XML = b"<Tagging><TagSet></TagSet></Tagging>"


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    arguments = ["--shards=1", f"--gateway-args=--memory-budget {MEMORY_BUDGET}"]
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments) as running:
        create_client(running).create_bucket(Bucket="photos")
        yield running


def encode_form(cluster, body):
    form = create_client(cluster).generate_presigned_post("photos", "form")
    return urllib3.encode_multipart_formdata(form["fields"] | {"file": ("cat.jpg", body)})


def post_file(cluster, body):
    form, content_type = encode_form(cluster, body)
    url = cluster.manifest["endpoints"][0] + "/photos"
    return send_unsigned_request("POST", url, body=form, headers={"Content-Type": content_type})


def post_xml(cluster, size):
    return send_raw_request(cluster, "POST", "/photos?delete", DELETE_XML.ljust(size))[0]


@pytest.mark.parametrize(
    ("method", "path", "xml"),
    [("POST", "?delete", DELETE_XML), ("PUT", "/photo?tagging", TAGGING_XML)],
)
@pytest.mark.parametrize(
    ("size", "headers", "status", "code"),
    [
        (100, {"Content-Length": "101"}, 400, "IncompleteBody"),
        (100, {"X-Amz-Content-SHA256": "0" * 64}, 400, "XAmzContentSHA256Mismatch"),
        (0, {"X-Amz-Content-SHA256": "0" * 64}, 400, "XAmzContentSHA256Mismatch"),
        (100, {"x-amz-checksum-crc32": "AAAAAA=="}, 400, "BadDigest"),
        (
            100,
            {"X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
            400,
            "IncompleteBody",
        ),
        (100, {"Transfer-Encoding": "chunked"}, 400, "InvalidRequest"),
        (9 << 20, {}, 400, "MaxMessageLengthExceeded"),
        (20, {}, 400, "MalformedXML"),
    ],
)
def test_invalid_xml_changes_nothing(
    cluster, writer, bucket, method, path, xml, size, headers, status, code
):
    writer.put_object(Bucket=bucket, Key="photo", Tagging="a=b")
    body = xml.ljust(size)[:size]
    actual_status, error = send_raw_request(cluster, method, f"/{bucket}{path}", body, headers)
    assert f"<Code>{code}</Code>" in error.decode()
    assert actual_status == status
    assert writer.get_object(Bucket=bucket, Key="photo")["TagCount"] == 1


def test_waiting_for_the_client_does_not_use_up_the_timeout(small_cluster):
    def send_slowly(method, url, body, headers):
        def generate_pieces():
            for piece in (body[:-100], body[-100:]):
                time.sleep(2)
                yield piece

        headers = headers | {"Content-Length": str(len(body))}
        return send_unsigned_request(method, url, body=generate_pieces(), headers=headers).status

    client = create_client(small_cluster)
    form, content_type = encode_form(small_cluster, bytes(1000))
    url = client.meta.endpoint_url + "/photos"
    assert send_slowly("POST", url, form, {"Content-Type": content_type}) == 204
    upload = {"Bucket": "photos", "Key": "slow"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    url = client.generate_presigned_url("upload_part", upload | {"PartNumber": 1})
    assert send_slowly("PUT", url, bytes(20_000), {}) == 200
    etag = client.list_parts(**upload)["Parts"][0]["ETag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    xml = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    url = client.generate_presigned_url("complete_multipart_upload", upload)
    assert send_slowly("POST", url, xml, {}) == 200


def test_form_file_may_exceed_the_memory_budget(small_cluster):
    body = random.Random(0).randbytes(1 << 20) * (MEMORY_BUDGET >> 20) + b"end"
    assert post_file(small_cluster, body).status == 204
    assert read_object(create_client(small_cluster), "photos", "form") == body


def test_xml_size_limit_follows_the_memory_budget(cluster, bucket, small_cluster):
    assert post_xml(small_cluster, MAX_XML_SIZE) == 200
    assert post_xml(small_cluster, MAX_XML_SIZE + 1) == 400
    xml = DELETE_XML.ljust(MAX_XML_SIZE + 1)
    assert send_raw_request(cluster, "POST", f"/{bucket}?delete", xml)[0] == 200


def test_unfinished_documents_share_one_bounded_pool(small_cluster):
    client, size = create_client(small_cluster), 900_000
    parameters = {"Bucket": "photos", "Key": "photo", "UploadId": "0"}
    url = urlsplit(client.generate_presigned_url("complete_multipart_upload", parameters))
    head = f"POST {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
    head += f"Content-Length: {size}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(MEMORY_BUDGET // 8 // size):
            connection = socket.create_connection((url.hostname, url.port), timeout=20)
            connections.append(stack.enter_context(connection))
            connection.sendall(head.encode() + bytes(size - 100))
        refused, _, _ = select.select(connections, [], [], 20)
        assert {connection.recv(12) for connection in refused} == {b"HTTP/1.1 503"}
        assert post_xml(small_cluster, 100) == 200
        # The stalled senders lose their memory.
        wait_until(lambda: post_xml(small_cluster, size) == 200, timeout_seconds=10)
        assert post_file(small_cluster, bytes(size)).status == 204
        client.put_object(Bucket="photos", Key="other", Body=bytes(size))
    wait_until(lambda: post_xml(small_cluster, MAX_XML_SIZE) == 200)
