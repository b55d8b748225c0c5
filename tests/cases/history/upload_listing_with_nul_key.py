"""ListMultipartUploads must return every upload, also if a key continues another key with U+0000.

--control uses U+0001 instead.
"""

import re
from urllib.parse import quote

from case import run_case


def list_upload_ids(cluster, bucket, page_size):
    """Returns the upload IDs of all pages, and the status of the last response."""
    upload_ids, markers = set(), ""
    for _ in range(100):
        for _ in range(3):
            status, _, body = cluster.send_request(
                "GET", f"/{bucket}?uploads&encoding-type=url&max-uploads={page_size}{markers}"
            )
            if status == 200:
                break

        def find_texts(name, body=body):
            return re.findall(f"<{name}>(.*?)<", body.decode())

        upload_ids.update(find_texts("UploadId"))
        if find_texts("IsTruncated") != ["true"]:
            break
        markers = (
            f"&key-marker={find_texts('NextKeyMarker')[0]}&"
            f"upload-id-marker={find_texts('NextUploadIdMarker')[0]}"
        )
    return upload_ids, status


def check_behaviour(cluster, is_control):
    separator, results = "\x01" if is_control else "\x00", []
    cluster.create_client(retries={"total_max_attempts": 5}).create_bucket(Bucket="photos")
    for page_size, keys in (
        (1, ["a", f"a{separator}"]),
        (1000, ["a"] * 1001 + [f"a{separator}!{index}" for index in range(200)]),
    ):
        for key in keys:
            assert cluster.send_request("POST", f"/photos/{quote(key)}?uploads", b"")[0] == 200
        upload_ids, status = list_upload_ids(cluster, "photos", page_size)
        expected_count = len(keys) + sum(result["expected_count"] for result in results)
        results.append(
            {
                "page_size": page_size,
                "status": status,
                "listed_count": len(upload_ids),
                "expected_count": expected_count,
            }
        )
    return all(result["listed_count"] == result["expected_count"] for result in results), str(
        results
    )


run_case(check_behaviour)
