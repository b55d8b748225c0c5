"""The byte of padding that an empty object has on the disks reaches no client."""

import hashlib

from s3_clients import expect_error

EMPTY_ETAG = f'"{hashlib.md5(b"").hexdigest()}"'


def test_every_version_and_copy_of_an_empty_object_is_empty(writer, bucket):
    writer.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    first_id = writer.put_object(Bucket=bucket, Key="key", Body=b"")["VersionId"]
    source = {"Bucket": bucket, "Key": "key", "VersionId": first_id}
    writer.copy_object(Bucket=bucket, Key="key", CopySource=source, MetadataDirective="REPLACE")
    writer.copy_object(Bucket=bucket, Key="copy", CopySource=source)
    writer.put_object(Bucket=bucket, Key="key", Body=b"")
    versions = writer.list_object_versions(Bucket=bucket)["Versions"]
    assert [(version["Size"], version["ETag"]) for version in versions] == [(0, EMPTY_ETAG)] * 4
    for version in versions:
        name = {"Bucket": bucket, "Key": version["Key"], "VersionId": version["VersionId"]}
        for options in {}, {"PartNumber": 1}:
            response = writer.get_object(**name, **options)
            assert (response["ContentLength"], response["Body"].read()) == (0, b"")
        with expect_error("InvalidRange"):
            writer.get_object(**name, Range="bytes=0-0")

    upload = {"Bucket": bucket, "Key": "joined"}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    part = writer.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]
    parts = [{"PartNumber": 1, "ETag": part["ETag"]}]
    writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert writer.get_object(Bucket=bucket, Key="joined")["Body"].read() == b""
