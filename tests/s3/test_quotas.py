"""A quota holds at a gateway that has not seen its bucket, and counts the parts of uploads."""

import pytest

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, expect_error, send_raw_request


def set_quota(cluster, bucket, limit):
    result = cluster.run_admin("set-quota", bucket, limit, f"--cluster={cluster.directory}")
    assert result.returncode == 0, result.stderr


def create_limited_bucket(cluster, name, limit):
    """No gateway but the first caches the bucket, so the second obeys its quota at once."""
    create_client(cluster).create_bucket(Bucket=name)
    set_quota(cluster, name, limit)
    return create_client(cluster, gateway_index=1)


@pytest.fixture
def idle_cluster(tmp_path):
    """Its gateways have used no bucket with a quota, so they have not read any usage."""
    with LocalCluster(tmp_path, "--shards=2") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="first", Body=bytes(2000))
        set_quota(cluster, "photos", "--max-size=1000")
        yield cluster


def test_first_upload_through_a_gateway_is_refused(idle_cluster):
    with expect_error("QuotaExceeded"):
        create_client(idle_cluster, gateway_index=1).put_object(Bucket="photos", Key="second")


@pytest.fixture
def name(bucket):
    return f"{bucket}-quota"


@pytest.mark.parametrize("operation", ["upload_part", "upload_part_copy"])
def test_parts_count_until_their_upload_is_aborted(cluster, writer, bucket, name, operation):
    def get_part_byte_count():
        buckets = cluster.get_status()["buckets"] or []
        return sum(item["part_byte_count"] for item in buckets if item["name"] == name)

    body = bytes(600 << 10)
    writer.put_object(Bucket=bucket, Key="source", Body=body)
    client = create_limited_bucket(cluster, name, "--max-size=1MiB")
    upload = {"Bucket": name, "Key": "video"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    data = {"Body": body} if operation == "upload_part" else {"CopySource": f"{bucket}/source"}
    for part_number in 1, 1, 1, 2:
        getattr(client, operation)(**upload, PartNumber=part_number, **data)
    with expect_error("QuotaExceeded"):
        getattr(client, operation)(**upload, PartNumber=3, **data)
    wait_until(lambda: get_part_byte_count() == 2 * len(body))
    client.abort_multipart_upload(**upload)
    wait_until(lambda: send_raw_request(cluster, "PUT", f"/{name}/a", gateway_index=1)[0] == 200)


def test_overwrites_are_admitted_and_a_burst_stops_at_the_limit(cluster, name):
    client = create_limited_bucket(cluster, name, "--max-versions=2")
    for key in "aaaab":
        client.put_object(Bucket=name, Key=key)
    with expect_error("QuotaExceeded"):
        client.put_object(Bucket=name, Key="c")
