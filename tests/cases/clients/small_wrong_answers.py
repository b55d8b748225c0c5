"""Four independent wrong answers. With --control each request lacks its trigger."""

import base64
import re
import time
import zlib

from botocore.exceptions import ClientError
from case import run_case
from support import Cluster


def check_upload_listing(cluster, client, is_control):
    """Paging through ListMultipartUploads returns every upload, also of a key with a NUL."""
    expected_keys = ["a", "a%01%21" if is_control else "a%00%21", "b"]
    for key in expected_keys:
        assert cluster.send_request("POST", f"/photos/{key}?uploads=")[0] == 200
    keys, markers = [], ""
    for _ in expected_keys:
        path = f"/photos?uploads=&encoding-type=url&max-uploads=1{markers}"
        fields = dict(re.findall(r"<(\w+)>([^<]+)", cluster.send_request("GET", path)[2].decode()))
        keys.append(fields["Key"])
        if fields["IsTruncated"] == "false":
            break
        markers = "&key-marker={NextKeyMarker}&upload-id-marker={NextUploadIdMarker}".format(
            **fields
        )
    return keys == expected_keys, f"keys={keys}"


def check_copy_retry(cluster, client, is_control):
    """A retried copy gets the original response, with both version ID headers."""
    version_id = client.put_object(Bucket="photos", Key="source", Body=b"x")["VersionId"]
    source = f"photos/source?versionId={version_id}" if is_control else "photos/source"
    headers = {"x-amz-copy-source": source, "Idempotency-Key": "1"}
    responses = [cluster.send_request("PUT", "/photos/copy", headers=headers) for _ in range(2)]
    version_ids = [response[1]["x-amz-copy-source-version-id"] for response in responses]
    return version_ids == [version_id] * 2, f"source_version_ids={version_ids}"


def check_if_range_date(cluster, client, is_control):
    """A download that is resumed with If-Range: DATE gets no range of a newer object."""
    time.sleep(1.1 - time.time() % 1)
    client.put_object(Bucket="photos", Key="resumed", Body=b"oooo")
    _, headers, first_half = cluster.send_request(
        "GET", "/photos/resumed", headers={"Range": "bytes=0-1"}
    )
    time.sleep(1.1 if is_control else 0)
    client.put_object(Bucket="photos", Key="resumed", Body=b"nnnn")
    headers = {"Range": "bytes=2-", "If-Range": headers["Last-Modified"]}
    status, _, body = cluster.send_request("GET", "/photos/resumed", headers=headers)
    return status == 200, f"status={status}, download={first_half * (status == 206) + body}"


def check_completion_checksum(cluster, client, is_control):
    """A completion refuses a CRC32C that is not the object's, even if it equals the
    object's CRC32.
    """
    name = {"Bucket": "photos", "Key": "parts"}
    scheme = {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"}
    name["UploadId"] = client.create_multipart_upload(**name, **scheme)["UploadId"]
    part = {"PartNumber": 1, "ETag": client.upload_part(**name, PartNumber=1, Body=b"abc")["ETag"]}
    checksum = base64.b64encode(zlib.crc32(b"other" if is_control else b"abc").to_bytes(4)).decode()
    try:
        client.complete_multipart_upload(
            **name, MultipartUpload={"Parts": [part]}, ChecksumCRC32C=checksum
        )
    except ClientError as error:
        return True, error.response["Error"]["Code"]
    return False, "accepted"


def check_behaviour(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=8") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
        checks = [
            check_upload_listing,
            check_copy_retry,
            check_if_range_date,
            check_completion_checksum,
        ]
        results = {check.__name__: check(cluster, client, is_control) for check in checks}
        return all(is_correct for is_correct, _ in results.values()), results


run_case(check_behaviour)
