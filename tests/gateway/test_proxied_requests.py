"""Requests with the headers that a load balancer or a CDN adds."""

import json

import pytest

from local_cluster import LocalCluster
from s3_clients import create_client, send_unsigned_request

PROXY_NETWORK = "127.0.0.0/8"


@pytest.fixture(scope="module")
def proxied_cluster(tmp_path_factory):
    """Trusts the test itself as its proxy."""
    arguments = ("--gateways=1", "--storage-nodes=3", "--shards=4")
    flags = f"--gateway-args=--trusted-proxy {PROXY_NETWORK}"
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments, flags) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="photo")
        yield cluster


def put_address_policy(client, effect, network):
    statement = {"Effect": effect, "Principal": "*", "Action": "s3:GetObject"}
    statement |= {"Resource": "arn:aws:s3:::photos/*"}
    statement |= {"Condition": {"IpAddress": {"aws:SourceIp": network}}}
    client.put_bucket_policy(Bucket="photos", Policy=json.dumps({"Statement": statement}))


def fetch_status_code(url, forwarded_for):
    return send_unsigned_request("GET", url, headers={"X-Forwarded-For": forwarded_for}).status


def test_unparsable_hop_never_resolves_to_the_proxy(proxied_cluster):
    put_address_policy(create_client(proxied_cluster), "Allow", PROXY_NETWORK)
    url = proxied_cluster.manifest["endpoints"][0] + "/photos/photo"
    assert fetch_status_code(url, "127.0.0.5") == 200
    for forwarded_for in "192.0.2.1", "é, 192.0.2.1", "é", "unknown", "unknown, 127.0.0.5", ",":
        assert fetch_status_code(url, forwarded_for) == 403, forwarded_for


def test_denial_of_a_network_also_binds_an_unknown_address(proxied_cluster):
    client = create_client(proxied_cluster)
    put_address_policy(client, "Deny", "192.0.2.0/24")
    url = client.generate_presigned_url("get_object", {"Bucket": "photos", "Key": "photo"})
    assert fetch_status_code(url, "é, 198.51.100.1") == 200
    for forwarded_for in "é, 192.0.2.1", "unknown":
        assert fetch_status_code(url, forwarded_for) == 403, forwarded_for


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_presigned_url_works_behind_cloudfront(cluster, bucket, signature_version):
    client = create_client(cluster, signature_version=signature_version)
    headers = {"X-Amz-Cf-Id": "Zm9yd2FyZGVk", "X-Amzn-Trace-Id": "Root=1"}
    for method in "PUT", "GET":
        target = {"Bucket": bucket, "Key": "photo"}
        url = client.generate_presigned_url(f"{method.lower()}_object", target)
        assert send_unsigned_request(method, url, headers=headers).status == 200
