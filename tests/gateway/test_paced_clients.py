"""Phones and viewers that are slow but never stall. None may be refused or cut."""

import random
import resource

import pytest
from paced_clients import count_statuses, download_slowly, encode_form, encode_put, upload_slowly

from benchmark.host import read_peak_mebibytes
from local_cluster import LocalCluster
from s3_clients import create_client, read_object

# Smaller than the bytes that each test has in transit.
MEMORY_BUDGET_MIB = 640
PHOTO = random.Random(0).randbytes(200_000)
VIDEO = random.Random(1).randbytes(6_000_000)


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    arguments = f"--gateway-args=--memory-budget {MEMORY_BUDGET_MIB}MiB --threads 2"
    with LocalCluster(tmp_path_factory.mktemp("cluster"), arguments) as running:
        create_client(running).create_bucket(Bucket="photos")
        yield running


@pytest.fixture
def client(small_cluster):
    yield create_client(small_cluster, retries={"total_max_attempts": 1})
    assert read_peak_mebibytes(small_cluster.list_nodes("gateway")[0]["pid"]) <= MEMORY_BUDGET_MIB


@pytest.mark.parametrize("encode_request", [encode_put, encode_form], ids=["put", "form"])
def test_thousands_of_phones_upload_photos(client, encode_request):
    requests = [encode_request(client, f"photo-{index}", PHOTO) for index in range(100)]
    uploads = [upload_slowly(client, request, 50_000) for request in requests * 20]
    assert count_statuses(uploads, start_seconds=4) == {
        200 if encode_request is encode_put else 204: 2000
    }
    for index in range(100):
        assert read_object(client, "photos", f"photo-{index}") == PHOTO


def test_long_slow_uploads_leave_memory_for_other_phones_and_keep_every_range(client):
    body, photo_request = VIDEO[:3_000_000], encode_put(client, "photo", PHOTO)
    uploads = []
    for index in range(130):
        uploads.append(upload_slowly(client, encode_put(client, f"clip-{index}", body), 400_000))
    uploads += [upload_slowly(client, photo_request, 30_000) for _ in range(30)]
    assert count_statuses(uploads, start_seconds=2) == {200: 160}
    generator = random.Random(2)
    for index in range(0, 130, 5):
        assert read_object(client, "photos", f"clip-{index}") == body
        start, end = sorted(generator.sample(range(len(body)), 2))
        selected = read_object(client, "photos", f"clip-{index}", Range=f"bytes={start}-{end}")
        assert selected == body[start : end + 1]


@pytest.mark.parametrize("size", [3_000_000, len(VIDEO)], ids=["one chunk", "two chunks"])
def test_slow_viewers_get_every_byte(client, size):
    body = VIDEO[:size]
    client.put_object(Bucket="photos", Key="video", Body=body)
    url = client.generate_presigned_url("get_object", {"Bucket": "photos", "Key": "video"})
    rates = [8 << 10] * 5 + [256 << 10] * 200
    downloads = [download_slowly(client, url, body, rate, slow_seconds=3) for rate in rates]
    assert count_statuses(downloads, start_seconds=1) == {200: len(rates)}
