"""The S3 side of encryption: SSE-S3, SSE-C and a bucket's encryption settings."""

import base64
import contextlib
import hashlib
import random
import uuid
from functools import partial

import pytest

from local_cluster import LocalCluster, create_certificate
from request_headers import add_headers, encode_customer_key
from s3_clients import create_client, expect_error, list_keys, read_object, send_unsigned_request

PART_SIZE = 5 << 20


def create_key_arguments(seed, prefix=""):
    key = random.Random(seed).randbytes(32)
    return {f"{prefix}SSECustomerAlgorithm": "AES256", f"{prefix}SSECustomerKey": key}


KEY, OTHER_KEY = create_key_arguments(1), create_key_arguments(2)
SOURCE_KEY = create_key_arguments(1, "CopySource")


@pytest.fixture(scope="module")
def https_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("https")


@pytest.fixture(scope="module")
def client(https_directory):
    """Uses HTTPS, and has the bucket `photos`."""
    directory = https_directory / "data"
    certificate_file, key_file = create_certificate(https_directory)
    arguments = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
    with LocalCluster(directory, "--shards=1", f"--gateway-args={arguments}") as cluster:
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
            https_client = create_client(cluster)
        https_client.create_bucket(Bucket="photos")
        yield https_client


@pytest.mark.parametrize("size", [0, 1000, 9 << 20])
@pytest.mark.parametrize("arguments", [{}, {"ServerSideEncryption": "AES256"}], ids=str)
def test_every_new_object_reports_sse_s3(writer, reader, bucket, size, arguments):
    target = {"Bucket": bucket, "Key": "photo"}
    for response in [
        writer.put_object(**target, Body=bytes(size), **arguments),
        reader.head_object(**target),
        writer.copy_object(**target, CopySource=target, ServerSideEncryption="AES256"),
        reader.get_object(**target),
        writer.create_multipart_upload(**target, **arguments),
    ]:
        assert response["ServerSideEncryption"] == "AES256"


@pytest.mark.parametrize("size", [0, 100_000, 9 << 20])
def test_only_its_customer_key_reads_an_object(client, size):
    body, target = random.Random(size).randbytes(size), {"Bucket": "photos", "Key": "photo"}
    stored = client.put_object(**target, Body=body, **KEY)
    current = client.get_object(**target, **KEY)
    assert current["Body"].read() == body
    assert current["SSECustomerKeyMD5"] == stored["SSECustomerKeyMD5"]
    assert "ServerSideEncryption" not in current
    if size:
        tail = read_object(client, "photos", "photo", Range="bytes=70001-", **KEY)
        assert tail == body[70_001:]
    for key in ({}, OTHER_KEY):
        with expect_error("InvalidRequest"):
            client.get_object(**target, **key)
        with expect_error("400"):
            client.head_object(**target, **key)
    with expect_error("InvalidRequest"):
        client.get_object_attributes(**target, ObjectAttributes=["ETag"])
    client.put_object(**target, Body=body)
    with expect_error("InvalidRequest"):
        client.get_object(**target, **KEY)


def test_copy_changes_or_removes_a_customer_key(client):
    source, copy = ({"Bucket": "photos", "Key": key} for key in ("source", "copy"))
    client.put_object(**source, Body=b"photo", **KEY)
    for target in (source, copy):
        for key in ({}, create_key_arguments(2, "CopySource")):
            with expect_error("InvalidRequest"):
                client.copy_object(**target, CopySource=source, MetadataDirective="REPLACE", **key)
    client.copy_object(**copy, CopySource=source, **SOURCE_KEY)
    assert read_object(client, "photos", "copy") == b"photo"
    client.copy_object(**source, CopySource=source, **SOURCE_KEY, **OTHER_KEY)
    assert read_object(client, "photos", "source", **OTHER_KEY) == b"photo"


def test_every_part_needs_the_key_of_its_upload(client):
    body, upload = random.Random(0).randbytes(PART_SIZE), {"Bucket": "photos", "Key": "video"}
    client.put_object(Bucket="photos", Key="source", Body=b"0123456789", **KEY)
    upload["UploadId"] = client.create_multipart_upload(**upload, **OTHER_KEY)["UploadId"]
    for key in ({}, KEY):
        with expect_error("InvalidRequest"):
            client.upload_part(**upload, PartNumber=1, Body=b"part", **key)
    first = client.upload_part(**upload, PartNumber=1, Body=body, **OTHER_KEY)
    source = {"CopySource": "photos/source", "CopySourceRange": "bytes=2-4"} | SOURCE_KEY
    second = client.upload_part_copy(**upload, PartNumber=2, **source, **OTHER_KEY)
    etags = [first["ETag"], second["CopyPartResult"]["ETag"]]
    parts = [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, 1)]
    with expect_error("InvalidRequest"):
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **KEY)
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_object(client, "photos", "video", **OTHER_KEY) == body + b"234"
    assert read_object(client, "photos", "video", PartNumber=2, **OTHER_KEY) == b"234"
    with expect_error("InvalidRequest"):
        read_object(client, "photos", "video")


@pytest.mark.parametrize(
    ("arguments", "code"),
    [
        (KEY | {"SSECustomerAlgorithm": "DES"}, "InvalidEncryptionAlgorithmError"),
        (KEY | {"SSECustomerKey": b"short"}, "InvalidArgument"),
        (KEY | {"ServerSideEncryption": "AES256"}, "InvalidArgument"),
        ({"SSECustomerAlgorithm": "AES256"}, "InvalidArgument"),
        (
            KEY
            | {"SSECustomerKey": base64.b64encode(bytes(32)).decode(), "SSECustomerKeyMD5": "A"},
            "InvalidArgument",
        ),
        ({"SSEKMSKeyId": "1"}, "InvalidArgument"),
    ],
    ids=lambda value: value if isinstance(value, str) else "-".join(value),
)
def test_invalid_encryption_headers_store_nothing(client, arguments, code):
    with expect_error(code):
        client.put_object(Bucket="photos", Key="invalid", **arguments)
    assert list_keys(client, "photos", Prefix="invalid") == []


def test_customer_key_needs_https(writer, bucket):
    with expect_error("InvalidRequest"):
        writer.put_object(Bucket=bucket, Key="photo", **KEY)
    form = writer.generate_presigned_post(bucket, "photo")
    fields = form["fields"] | {"file": ("cat.jpg", b"photo")}
    headers = {"x-amz-server-side-encryption-customer-algorithm": "AES256"}
    assert send_unsigned_request("POST", form["url"], fields=fields, headers=headers).status == 400
    assert list_keys(writer, bucket) == []


def test_bucket_encryption_settings(client):
    def get_rules():
        response = client.get_bucket_encryption(Bucket="settings")
        return response["ServerSideEncryptionConfiguration"]["Rules"]

    def put_rule(rule):
        configuration = {"ServerSideEncryptionConfiguration": {"Rules": [rule]}}
        client.put_bucket_encryption(Bucket="settings", **configuration)

    client.create_bucket(Bucket="settings")
    name = "ApplyServerSideEncryptionByDefault"
    default = {name: {"SSEAlgorithm": "AES256"}, "BucketKeyEnabled": False}
    assert get_rules() == [default]
    with expect_error("NotImplemented"):
        put_rule({name: {"SSEAlgorithm": "aws:kms"}})
    rule = default | {"BlockedEncryptionTypes": {"EncryptionType": ["SSE-C"]}}
    put_rule(rule)
    assert get_rules() == [rule]
    with expect_error("AccessDenied"):
        client.put_object(Bucket="settings", Key="photo", **KEY)
    client.delete_bucket_encryption(Bucket="settings")
    assert get_rules() == [default]
    client.put_object(Bucket="settings", Key="photo", **KEY)


@pytest.mark.parametrize("operation", ["put", "self-copy", "copy", "upload"])
@pytest.mark.parametrize(
    ("first_key", "second_key"),
    [(KEY, OTHER_KEY), ({}, KEY), (KEY, {})],
    ids=["changed", "added", "removed"],
)
def test_request_id_is_bound_to_its_customer_key(client, operation, first_key, second_key):
    target, source = ({"Bucket": "photos", "Key": str(uuid.uuid4())} for _ in range(2))
    for location in target, source:
        client.put_object(**location, Body=b"photo")
    send_request = {
        "put": partial(client.put_object, Body=b"photo"),
        "self-copy": partial(client.copy_object, CopySource=target, MetadataDirective="REPLACE"),
        "copy": partial(client.copy_object, CopySource=source),
        "upload": client.create_multipart_upload,
    }[operation]
    with add_headers(client, {"Idempotency-Key": "1"}):
        responses = [send_request(**target, **first_key) for _ in range(2)]
        with expect_error("IdempotencyParameterMismatch"):
            send_request(**target, **second_key)
    first, duplicate = (response | {"ResponseMetadata": None} for response in responses)
    assert duplicate == first
    stored_key = {} if operation == "upload" else first_key
    assert read_object(client, "photos", target["Key"], **stored_key) == b"photo"


def test_request_id_is_bound_to_the_source_key_and_to_a_rewrite(client):
    target = {"Bucket": "photos", "Key": str(uuid.uuid4())}
    client.put_object(**target, Body=b"photo")
    copy = partial(client.copy_object, **target, CopySource=target, MetadataDirective="REPLACE")
    with add_headers(client, {"Idempotency-Key": "1"}):
        copy()
        for arguments in SOURCE_KEY, {"ServerSideEncryption": "AES256"}:
            with expect_error("IdempotencyParameterMismatch"):
                copy(**arguments)


@pytest.mark.parametrize("size", [0, 1000, 9 << 20])
def test_etag_does_not_reveal_the_plaintext(client, size):
    body, prefix = random.Random(size).randbytes(size), str(uuid.uuid4())
    md5 = hashlib.md5(body)
    plain_etag, content_md5 = f'"{md5.hexdigest()}"', base64.b64encode(md5.digest()).decode()
    first, second, rekeyed, plain = (
        {"Bucket": "photos", "Key": f"{prefix}/{index}"} for index in range(4)
    )
    etag = client.put_object(**first, Body=body, ContentMD5=content_md5, **KEY)["ETag"]
    client.put_object(**second, Body=body, **KEY)
    client.put_object(**rekeyed, Body=body)
    client.copy_object(**rekeyed, CopySource=rekeyed, **KEY)
    client.copy_object(**plain, CopySource=first, **SOURCE_KEY)
    listing = client.list_objects_v2(Bucket="photos", Prefix=prefix)["Contents"]
    etags = [item["ETag"] for item in listing]
    assert (etags[0], etags[3], len(set(etags))) == (etag, plain_etag, 4)
    assert read_object(client, "photos", first["Key"], IfMatch=etag, **KEY) == body
    with expect_error("PreconditionFailed"):
        client.delete_object(**first, IfMatch=plain_etag)
    with expect_error("BadDigest"):
        client.put_object(**first, Body=b"other", ContentMD5=content_md5, **KEY)
    assert client.put_object(**first, Body=body, **OTHER_KEY)["ETag"] != etag


def test_parts_reveal_neither_md5_nor_checksum_without_the_key(client):
    upload = {"Bucket": "photos", "Key": str(uuid.uuid4())}
    client.put_object(**upload, Body=b"part")
    source = dict(upload)
    checksum = {"ChecksumAlgorithm": "SHA256"}
    upload["UploadId"] = client.create_multipart_upload(**upload, **checksum, **KEY)["UploadId"]
    uploaded = client.upload_part(**upload, PartNumber=1, Body=b"part", **checksum, **KEY)
    client.upload_part_copy(**upload, PartNumber=2, CopySource=source, **KEY)
    for part in client.list_parts(**upload)["Parts"]:
        assert hashlib.md5(b"part").hexdigest() not in part["ETag"]
        assert "ChecksumSHA256" not in part
    listed = client.list_parts(**upload, **encode_customer_key(KEY))["Parts"]
    assert [part["ChecksumSHA256"] for part in listed] == [uploaded["ChecksumSHA256"]] * 2
    with expect_error("InvalidRequest"):
        client.list_parts(**upload, **encode_customer_key(OTHER_KEY))
    completion = upload | {
        "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": uploaded["ETag"]}]}
    }
    # The second round finds the upload completed.
    for _ in range(2):
        with expect_error("InvalidRequest"):
            client.complete_multipart_upload(**completion)
        assert "ChecksumSHA256" in client.complete_multipart_upload(**completion, **KEY)
    assert read_object(client, "photos", upload["Key"], **KEY) == b"part"


def test_no_file_holds_the_checksum_of_a_customer_encrypted_body(client, https_directory):
    body = random.Random(3).randbytes(100)
    digest = hashlib.sha256(body).digest()
    composite_digest = hashlib.sha256(digest).digest()
    checksum = base64.b64encode(digest).decode()
    options = KEY | {"ChecksumAlgorithm": "SHA256"}
    source, copy, assembled = ({"Bucket": "photos", "Key": str(uuid.uuid4())} for _ in range(3))
    assert client.put_object(**source, Body=body, **options)["ChecksumSHA256"] == checksum
    response = client.copy_object(**copy, CopySource=source, **SOURCE_KEY, **KEY)
    assert response["CopyObjectResult"]["ChecksumSHA256"] == checksum
    upload_id = client.create_multipart_upload(**assembled, **options)["UploadId"]
    upload = assembled | {"UploadId": upload_id}
    response = client.upload_part(**upload, PartNumber=1, Body=body, **options)
    part = {"PartNumber": 1, "ETag": response["ETag"], "ChecksumSHA256": checksum}
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]}, **KEY)
    for target, expected in [
        (source, checksum),
        (copy, checksum),
        (assembled, base64.b64encode(composite_digest).decode() + "-1"),
    ]:
        response = client.head_object(**target, ChecksumMode="ENABLED", **KEY)
        assert response["ChecksumSHA256"] == expected

    def is_stored(value):
        for path in https_directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and value in path.read_bytes():
                    return True
        return False

    assert not is_stored(digest)
    assert not is_stored(composite_digest)
    client.put_object(**source, Body=body, ChecksumAlgorithm="SHA256")
    assert is_stored(digest)


@pytest.mark.parametrize(("upload_key", "completion_key"), [({}, {}), (KEY, KEY), (KEY, {})])
def test_resent_completion_describes_the_encryption_of_a_deleted_object(
    client, upload_key, completion_key
):
    target = {"Bucket": "photos", "Key": "resent"}
    upload_id = client.create_multipart_upload(**target, **upload_key)["UploadId"]
    upload = target | {"UploadId": upload_id}
    etag = client.upload_part(**upload, **upload_key, PartNumber=1, Body=b"part")["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    descriptions = []
    for _ in range(2):
        with add_headers(client, {"Idempotency-Key": upload_id}):
            response = client.complete_multipart_upload(
                **upload, **completion_key, MultipartUpload=parts
            )
        headers = response["ResponseMetadata"]["HTTPHeaders"]
        descriptions.append({name: headers[name] for name in headers if "encryption" in name})
        client.delete_object(**target)
    assert descriptions[0] == descriptions[1]
    assert bool(descriptions[0]) == (upload_key == completion_key)
