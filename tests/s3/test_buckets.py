import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, expect_error, list_keys, read_object, send_raw_request


def test_gateway_with_a_stale_bucket_id_finds_the_new_bucket(writer, reader, bucket):
    for check_object in [
        lambda: read_object(reader, bucket, "photo") == b"photo",
        lambda: list_keys(reader, bucket) == ["photo"],
        lambda: reader.put_object(Bucket=bucket, Key="photo", IfMatch="*"),
    ]:
        assert list_keys(reader, bucket) == []
        writer.delete_bucket(Bucket=bucket)
        writer.create_bucket(Bucket=bucket)
        writer.put_object(Bucket=bucket, Key="photo", Body=b"photo")
        assert check_object()
        with expect_error("BucketNotEmpty"):
            writer.delete_bucket(Bucket=bucket)
        writer.delete_object(Bucket=bucket, Key="photo")
    writer.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        reader.put_object(Bucket=bucket, Key="photo")


def test_put_and_bucket_deletion_never_both_succeed(cluster, writer, bucket):
    with ThreadPoolExecutor(1) as pool:
        for delay_ms in range(20):
            writer.create_bucket(Bucket=bucket)
            deletion = pool.submit(send_raw_request, cluster, "DELETE", f"/{bucket}")
            time.sleep(delay_ms / 1000)
            if send_raw_request(cluster, "PUT", f"/{bucket}/photo", b"photo")[0] == 200:
                assert deletion.result()[0] != 204
                assert read_object(writer, bucket, "photo") == b"photo"
                writer.delete_object(Bucket=bucket, Key="photo")
            deletion.result()


def test_lifecycle_expires_only_what_its_rules_cover(writer, reader, bucket):
    past = {"Date": datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)}
    rules = [
        {"ID": name, "Filter": {"Prefix": f"{name}/"}, "Status": status, "Expiration": expiration}
        for name, status, expiration in [
            ("disabled", "Disabled", past),
            ("recent", "Enabled", {"Days": 1}),
            ("expired", "Enabled", past),
        ]
    ]
    retained_keys = ["disabled/a", "expired", "recent/a"]
    for key in [*retained_keys, "expired/a", "expired/b"]:
        writer.put_object(Bucket=bucket, Key=key, Body=b"photo")
    writer.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": rules}
    )
    assert reader.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules
    assert 'rule-id="recent"' in reader.head_object(Bucket=bucket, Key="recent/a")["Expiration"]
    wait_until(lambda: not list_keys(reader, bucket, Prefix="expired/"))
    assert list_keys(reader, bucket) == retained_keys
    archival = {"Rules": [rules[2] | {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}]}
    with expect_error("NotImplemented"):
        writer.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=archival)


def test_abandoned_upload_expires(tmp_path, monkeypatch):
    monkeypatch.setenv("GROUPSTORE_UPLOAD_TIMEOUT", "3s")
    with LocalCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="videos")
        upload = {"Bucket": "videos", "Key": "video"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        wait_until(lambda: "Uploads" not in client.list_multipart_uploads(Bucket="videos"))
        with expect_error("NoSuchUpload"):
            client.upload_part(**upload, PartNumber=1, Body=b"late")


def test_bucket_is_usable_after_a_gateway_dies_during_its_deletion(tmp_path):
    with LocalCluster(tmp_path, "--sync-latency-ms=1") as cluster, ThreadPoolExecutor(1) as pool:

        def delay_first_shard(latency_ms):
            for node in cluster.list_nodes("index"):
                arguments = [f"--node={node['rpc_address']}", f"--added-latency-ms={latency_ms}"]
                cluster.run_admin("throttle", "--shard=0", *arguments).check_returncode()

        def is_fenced():
            _, error = send_raw_request(cluster, "DELETE", "/photos/photo", gateway_index=1)
            return b"a deletion of the bucket is in progress" in error

        client = create_client(cluster, gateway_index=1)
        client.create_bucket(Bucket="photos")
        delay_first_shard(1500)
        pool.submit(send_raw_request, cluster, "DELETE", "/photos")
        wait_until(is_fenced)
        cluster.kill_nodes(cluster.list_nodes("gateway")[:1])
        delay_first_shard(0)
        wait_until(lambda: not is_fenced())
        client.put_object(Bucket="photos", Key="photo", Body=b"photo")
        assert read_object(client, "photos", "photo") == b"photo"


def test_cached_buckets_work_while_only_the_controller_has_no_quorum(tmp_path):
    with LocalCluster(tmp_path, "--index-nodes=6", "--shards=1") as cluster:
        clients = [create_client(cluster, gateway_index) for gateway_index in range(2)]
        clients[0].create_bucket(Bucket="photos")
        clients[1].put_object(Bucket="photos", Key="old", Body=b"old")
        clients[1].create_bucket(Bucket="uncached")
        controller, shard = (group["voters"] for group in cluster.get_status()["groups"])
        names = sorted(controller, key=lambda name: name in shard)[:2]
        assert len(set(shard) - set(names)) >= 2
        nodes = [node for node in cluster.list_nodes() if node["name"] in names]
        cluster.kill_nodes(nodes)
        for round_index in range(4):
            assert send_raw_request(cluster, "GET", "/uncached/photo")[0] == 503
            for size in (100, 200 << 10, 5 << 20):
                body = bytes([round_index]) * size
                clients[0].put_object(Bucket="photos", Key="new", Body=body)
                assert read_object(clients[1], "photos", "new") == body
            clients[1].delete_object(Bucket="photos", Key="new")
            with expect_error("NoSuchKey"):
                read_object(clients[0], "photos", "new")
            assert list_keys(clients[0], "photos") == ["old"]
            assert read_object(clients[0], "photos", "old") == b"old"
        for node in nodes:
            cluster.restart_node(node)
        wait_until(lambda: send_raw_request(cluster, "GET", "/uncached/photo")[0] == 404)


def test_bucket_tags_are_stored_replaced_and_deleted(writer, reader, bucket):
    name, tags = f"{bucket}-2", [{"Key": "team", "Value": "R&D <photos>"}]
    writer.create_bucket(Bucket=name, CreateBucketConfiguration={"Tags": tags})
    assert reader.get_bucket_tagging(Bucket=name)["TagSet"] == tags
    tags = [{"Key": f"{number:02}", "Value": ""} for number in range(51)]
    with expect_error("InvalidTag"):
        writer.put_bucket_tagging(Bucket=name, Tagging={"TagSet": tags})
    writer.put_bucket_tagging(Bucket=name, Tagging={"TagSet": tags[:50]})
    assert reader.get_bucket_tagging(Bucket=name)["TagSet"] == tags[:50]
    writer.delete_bucket_tagging(Bucket=name)
    with expect_error("NoSuchTagSet"):
        reader.get_bucket_tagging(Bucket=name)


def test_directory_bucket_is_refused(writer, bucket):
    configuration = {"Bucket": {"Type": "Directory"}}
    with expect_error("NotImplemented"):
        writer.create_bucket(Bucket=f"{bucket}-2", CreateBucketConfiguration=configuration)


def test_new_bucket_has_no_policy(writer, bucket):
    with expect_error("NoSuchBucketPolicy"):
        writer.get_bucket_policy(Bucket=bucket)


def test_lifecycle_returns_its_minimum_object_size(writer, reader, bucket):
    name = "TransitionDefaultMinimumObjectSize"
    rules = [{"Filter": {"Prefix": "tmp/"}, "Status": "Enabled", "Expiration": {"Days": 1}}]
    for arguments in ({name: "varies_by_storage_class"}, {}):
        expected = arguments.get(name, "all_storage_classes_128K")
        response = writer.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": rules}, **arguments
        )
        assert response[name] == expected
        assert reader.get_bucket_lifecycle_configuration(Bucket=bucket)[name] == expected
