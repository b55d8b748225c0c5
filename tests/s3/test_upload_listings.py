"""Pages of ListMultipartUploads are in key order, also for keys with a NUL."""

import re
from urllib.parse import quote, unquote

import pytest

from local_cluster import LocalCluster
from s3_clients import create_client, send_raw_request, send_unsigned_request

KEYS = ["a", "a\0", "a\0\0", "a\0!", "a\0!\0/", "a\0005", "a\0z", "a\0z/b", "a\1", "a/b", "b"]


@pytest.fixture(scope="module")
def upload_cluster(tmp_path_factory):
    """Has three uploads for each of `KEYS`, all in one shard."""
    with LocalCluster(tmp_path_factory.mktemp("uploads"), "--shards=1") as cluster:
        client = create_client(cluster, signature_version="s3v4")
        client.create_bucket(Bucket="videos")
        client.put_object(Bucket="videos", Key="ready")
        for key in KEYS * 3:
            parameters = {"Bucket": "videos", "Key": key}
            url = client.generate_presigned_url("create_multipart_upload", parameters)
            assert send_unsigned_request("POST", url).status == 200
        yield cluster


@pytest.mark.parametrize("delimiter", ["", "/"])
@pytest.mark.parametrize("page_size", [1, 2, 1000])
def test_pages_have_each_upload_once_and_in_order(upload_cluster, page_size, delimiter):
    keys, prefixes, markers = [], [], ""
    for _ in range(3 * len(KEYS)):
        query = f"uploads=&encoding-type=url&max-uploads={page_size}{markers}"
        path = f"/videos?{query}&delimiter={quote(delimiter, safe='')}"
        status, body = send_raw_request(upload_cluster, "GET", path)
        assert status == 200
        text = body.decode()
        keys += map(unquote, re.findall("<Key>([^<]+)", text))
        prefixes += map(unquote, re.findall("<CommonPrefixes><Prefix>([^<]+)", text))
        fields = dict(re.findall(r"<(\w+)>([^<]+)", text))
        if fields["IsTruncated"] == "false":
            break
        markers = f"&key-marker={quote(unquote(fields['NextKeyMarker']), safe='')}"
        markers += f"&upload-id-marker={fields.get('NextUploadIdMarker', '')}"
    assert keys == sorted(key for key in KEYS * 3 if not delimiter or delimiter not in key)
    assert prefixes == (["a\0!\0/", "a\0z/", "a/"] if delimiter else [])
