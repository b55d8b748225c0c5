"""A bucket's public access block is stored, and does not follow the gateways' flags."""

from local_cluster import LocalCluster
from s3_clients import create_client, expect_error, send_unsigned_request

ARGUMENTS = ("--gateways=1", "--storage-nodes=3", "--shards=4")


def assert_blocked(client, bucket):
    block = client.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"]
    assert list(block.values()) == [True] * 4


def test_flag_changes_only_the_buckets_that_are_created_with_it(tmp_path):
    with LocalCluster(tmp_path, *ARGUMENTS) as cluster:
        create_client(cluster).create_bucket(Bucket="private")
    variables = {"GROUPSTORE_ALLOW_PUBLIC_ACLS": "true"}
    with LocalCluster(tmp_path, *ARGUMENTS, variables=variables) as cluster:
        client = create_client(cluster)
        # Tools create their destination before every upload.
        for bucket in "private", "public":
            client.create_bucket(Bucket=bucket)
        assert_blocked(client, "private")
        with expect_error("AccessDenied"):
            client.put_object(Bucket="private", Key="photo", ACL="public-read")
        client.put_object(Bucket="public", Key="photo", ACL="public-read")
        url = cluster.manifest["endpoints"][0] + "/public/photo"
        assert send_unsigned_request("GET", url).status == 200
    with LocalCluster(tmp_path, *ARGUMENTS) as cluster:
        client = create_client(cluster)
        assert_blocked(client, "private")
        with expect_error("NoSuchPublicAccessBlockConfiguration"):
            client.get_public_access_block(Bucket="public")
