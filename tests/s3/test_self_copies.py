"""A copy of an object onto itself never reverts a concurrent write."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from request_headers import add_headers
from s3_clients import list_keys, put_version, read_object, set_versioning

ROUND_COUNT = 10


@pytest.mark.parametrize("operation", ["put_object", "delete_object", "put_object_tagging"])
@pytest.mark.parametrize(
    "options",
    [
        {"CopySourceIfNoneMatch": "0" * 32, "MetadataDirective": "REPLACE"},
        {"ServerSideEncryption": "AES256"},
        {"ChecksumAlgorithm": "SHA1"},
    ],
    ids=["conditional", "encryption", "checksum"],
)
def test_self_copy_keeps_a_concurrent_write(writer, reader, bucket, operation, options):
    target = {"Bucket": bucket, "Key": "photo"}
    tags = [{"Key": "a", "Value": "b"}]
    with ThreadPoolExecutor(1) as executor:
        for _ in range(ROUND_COUNT):
            writer.put_object(**target, Body=bytes(2 << 20))
            copy = executor.submit(reader.copy_object, **target, CopySource=target, **options)
            arguments = {
                "put_object": {"Body": b"new"},
                "put_object_tagging": {"Tagging": {"TagSet": tags}},
            }
            getattr(writer, operation)(**target, **arguments.get(operation, {}))
            if operation == "delete_object":
                error = copy.exception()
                assert error is None or error.response["Error"]["Code"] == "NoSuchKey"
                assert list_keys(writer, bucket) == []
                continue
            copy.result()
            if operation == "put_object":
                assert read_object(writer, bucket, "photo")[:8] == b"new"
            else:
                assert writer.get_object_tagging(**target)["TagSet"] == tags


def test_metadata_copy_and_its_retry_name_their_source_version(writer, reader, bucket):
    target = {"Bucket": bucket, "Key": "photo"}
    set_versioning(writer, bucket, "Enabled")
    version_id = put_version(writer, bucket, "photo")
    for _ in range(2):
        with add_headers(writer, {"Idempotency-Key": "copy"}):
            response = writer.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
        assert response["CopySourceVersionId"] == version_id
        put_version(reader, bucket, "photo")
