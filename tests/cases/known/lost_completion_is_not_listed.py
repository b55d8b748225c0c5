"""`list-lost-writes` must name every key whose acknowledged write a restore has lost.

Parts are uploaded, and 8 s later the upload is completed within the archive's lag.
--control writes the key with a PUT instead.
"""

import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, read_object, retry_request, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        upload = {"Bucket": "photos", "Key": "video"}
        upload["UploadId"] = retry_request(lambda: client.create_multipart_upload(**upload))[
            "UploadId"
        ]
        etag = retry_request(
            lambda: client.upload_part(**upload, PartNumber=1, Body=bytes(100 << 10))
        )["ETag"]
        # The shards are archived at each whole second.
        time.sleep(8.3 - time.time() % 1)
        if IS_CONTROL:
            client.put_object(Bucket="photos", Key="video", Body=bytes(100 << 10))
        else:
            client.complete_multipart_upload(
                **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}
            )
        cluster.stop_nodes(*cluster.index_names)
        output = cluster.restore_index()
        assert read_object(client, "photos", "video") == "NoSuchKey", (
            "the write was archived in time"
        )
        cluster.run_admin("fsck")
        lost_keys = cluster.list_lost_keys(output)
        return (
            "video" not in lost_keys,
            f"key=video is lost; list-lost-writes names {sorted(lost_keys)}",
        )


run_case(find_violation)
