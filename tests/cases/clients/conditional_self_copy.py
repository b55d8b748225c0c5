"""A metadata-only copy of an object onto itself must not bring back bytes that a PUT has replaced.

Each round races a PUT of new bytes against a self-copy with MetadataDirective=REPLACE and
CopySourceIfMatch=<the old ETag>. In either order the key must end with the new bytes. The same copy
must also keep a multipart object's ETag. With --control the copy has no condition.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from case import run_case
from support import KIB, Cluster

ROUND_COUNT = 100


def check_behaviour(directory, is_control):
    arguments = ["--storage-nodes=3", "--shards=4", "--sync-latency-ms=2..10"]
    with Cluster(directory / "cluster", *arguments) as cluster, ThreadPoolExecutor() as executor:
        writer, editor = (
            cluster.create_client(index, retries={"total_max_attempts": 5}) for index in (0, 1)
        )
        writer.create_bucket(Bucket="photos")

        def replace_metadata(name, etag):
            condition = {} if is_control else {"CopySourceIfMatch": etag}
            metadata = {"MetadataDirective": "REPLACE", "Metadata": {"caption": "beach"}}
            time.sleep(random.uniform(0, 0.01))
            try:
                editor.copy_object(**name, CopySource=name, **metadata, **condition)
            except ClientError as error:
                assert error.response["Error"]["Code"] == "PreconditionFailed", error

        lost_count = 0
        for index in range(ROUND_COUNT):
            name = {"Bucket": "photos", "Key": f"{index}.jpg"}
            etag = writer.put_object(**name, Body=b"o" * 200 * KIB)["ETag"]
            copy = executor.submit(replace_metadata, name, etag)
            writer.put_object(**name, Body=b"n" * 200 * KIB)
            copy.result()
            lost_count += writer.get_object(**name)["Body"].read() != b"n" * 200 * KIB

        name = {"Bucket": "photos", "Key": "video.mp4"}
        upload = name | {"UploadId": writer.create_multipart_upload(**name)["UploadId"]}
        part = {
            "PartNumber": 1,
            "ETag": writer.upload_part(**upload, PartNumber=1, Body=b"v")["ETag"],
        }
        old_etag = writer.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})[
            "ETag"
        ]
        replace_metadata(name, old_etag)
        new_etag = writer.head_object(**name)["ETag"]
        return lost_count == 0 and new_etag == old_etag, (
            f"lost_count={lost_count} of {ROUND_COUNT} acknowledged PUTs; "
            f"multipart old_etag={old_etag}, new_etag={new_etag}"
        )


run_case(check_behaviour)
