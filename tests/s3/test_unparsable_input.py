"""What cannot be parsed, or is missing, is never taken as empty."""

import socket
from http.client import HTTPResponse
from urllib.parse import urlsplit

import pytest

from s3_clients import create_client, expect_error, list_keys, read_object, send_unsigned_request


def post_file(client, bucket, file_parameters):
    form = client.generate_presigned_post(bucket, "uploads/${filename}")
    parts = [(f'name="{name}"'.encode(), value.encode()) for name, value in form["fields"].items()]
    parts.append((b'name="file"' + file_parameters, b"photo"))
    body = b"".join(
        b"--boundary\r\nContent-Disposition: form-data; %b\r\n\r\n%b\r\n" % part for part in parts
    )
    headers = {"Content-Type": "multipart/form-data; boundary=boundary"}
    body += b"--boundary--\r\n"
    return send_unsigned_request("POST", form["url"], body=body, headers=headers).status


@pytest.mark.parametrize(
    ("file_parameters", "expected_key"),
    [
        (b"; filename*=UTF-8''caf%C3%A9.jpg", "uploads/café.jpg"),
        (b"; filename*=UTF-8''caf%C3%A9.jpg; filename=\"caf?.jpg\"", "uploads/café.jpg"),
        (b"; filename=a b.jpg", "uploads/a b.jpg"),
        (b'; FILENAME="C:\\photos\\a.jpg"', "uploads/a.jpg"),
        (b'; filename="caf\xe9.jpg"', None),
        (b'; filename="a.jpg', None),
        (b'; filename="photos/"', None),
        (b"", None),
    ],
)
def test_form_stores_a_file_under_its_whole_name_or_fails(
    writer, bucket, file_parameters, expected_key
):
    status = post_file(writer, bucket, file_parameters)
    expected = (204, [expected_key]) if expected_key else (400, [])
    assert (status, list_keys(writer, bucket)) == expected


def test_lifecycle_rule_must_name_its_objects(writer, bucket):
    rule = {"Status": "Enabled", "Expiration": {"Days": 1}}
    with expect_error("MalformedXML"):
        writer.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": [rule]}
        )
    with expect_error("NoSuchLifecycleConfiguration"):
        writer.get_bucket_lifecycle_configuration(Bucket=bucket)
    rules = [rule | {"Filter": {}}, rule | {"Prefix": ""}]
    writer.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": rules}
    )


def put_chunks(client, bucket, chunks, has_host=True):
    url = urlsplit(client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "photo"}))
    head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
    head += f"Host: {url.netloc}\r\n" if has_host else ""
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        connection.sendall(f"{head}\r\n{chunks}0\r\n\r\n".encode())
        response = HTTPResponse(connection)
        response.begin()
        return response.status


def test_request_without_a_host_is_refused(cluster, bucket):
    # SigV2 does not sign the host.
    client = create_client(cluster, signature_version="s3")
    assert put_chunks(client, bucket, "1\r\nx\r\n", has_host=False) == 400
    assert list_keys(client, bucket) == []


def test_white_space_may_precede_a_chunk_extension(writer, bucket):
    assert put_chunks(writer, bucket, "1 ;name\r\nx\r\n1\t; a=b\r\ny\r\n") == 200
    assert read_object(writer, bucket, "photo") == b"xy"
