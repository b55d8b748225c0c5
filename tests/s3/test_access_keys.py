import json

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, expect_error, list_keys, read_object, send_unsigned_request


def run_key_command(cluster, *arguments):
    result = cluster.run_admin(*arguments, f"--cluster={cluster.manifest_file}")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_key_is_limited_to_its_grants(cluster, writer, bucket):
    for key in ("private/a", "public/a", "uploads/a"):
        writer.put_object(Bucket=bucket, Key=key, Body=b"photo")
    scope = [f"--read={bucket}/public/", f"--write={bucket}/uploads/"]
    client = create_client(cluster, key=run_key_command(cluster, "create-key", "app", *scope))
    assert read_object(client, bucket, "public/a") == b"photo"
    assert list_keys(client, bucket, Prefix="public/") == ["public/a"]
    assert [item["Name"] for item in client.list_buckets()["Buckets"]] == [bucket]
    client.copy_object(Bucket=bucket, Key="uploads/b", CopySource=f"{bucket}/public/a")
    upload_id = client.create_multipart_upload(Bucket=bucket, Key="uploads/c")["UploadId"]
    private_copy = {"Key": "uploads/c", "CopySource": f"{bucket}/private/a"}
    for operation, arguments in [
        (client.get_object, {"Key": "uploads/a"}),
        (client.get_object_tagging, {"Key": "private/a"}),
        (client.put_object, {"Key": "public/a"}),
        (client.delete_object, {"Key": "public/a"}),
        (client.copy_object, private_copy),
        (client.upload_part_copy, private_copy | {"UploadId": upload_id, "PartNumber": 1}),
        (client.list_objects, {"Prefix": "p"}),
        (client.list_objects_v2, {}),
        (client.list_object_versions, {}),
        (client.list_multipart_uploads, {}),
        (client.delete_bucket_cors, {}),
        (client.delete_bucket, {}),
        (client.create_bucket, {"Bucket": "another"}),
    ]:
        with expect_error("AccessDenied"):
            operation(**{"Bucket": bucket} | arguments)
    form = client.generate_presigned_post(bucket, "public/b")
    fields = form["fields"] | {"file": ("b", b"photo")}
    assert send_unsigned_request("POST", form["url"], fields=fields).status == 403
    objects = [{"Key": "public/a"}, {"Key": "uploads/a"}]
    (error,) = client.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Errors"]
    assert (error["Key"], error["Code"]) == ("public/a", "AccessDenied")
    assert list_keys(writer, bucket) == ["private/a", "public/a", "uploads/b"]


def test_rotation_and_revocation_reach_every_gateway(cluster, writer, bucket):
    target = {"Bucket": bucket, "Key": "photo"}

    def get_statuses(key):
        clients = [create_client(cluster, gateway_index, key) for gateway_index in range(2)]
        urls = [client.generate_presigned_url("get_object", target) for client in clients]
        return {send_unsigned_request("GET", url).status for url in urls}

    writer.put_object(**target)
    first = run_key_command(cluster, "create-key", "cdn", "--read=*")
    second = run_key_command(cluster, "rotate-key", first["access_key"])
    assert get_statuses(first) == get_statuses(second) == {200}
    run_key_command(cluster, "revoke-key", first["access_key"])
    third = run_key_command(cluster, "rotate-key", second["access_key"], "--overlap=0s")
    wait_until(lambda: get_statuses(first) == get_statuses(second) == {403})
    assert get_statuses(third) == {200}
    listed = [key for key in run_key_command(cluster, "list-keys") if key["name"] == "cdn"]
    del third["secret_key"]
    assert [key for key in listed if key["is_active"]] == [third]


def test_public_acls_permit_only_what_they_name_and_only_while_enabled(tmp_path, monkeypatch):
    def get_statuses(cluster):
        requests = [("GET", "/public"), ("GET", "/copy"), ("GET", "/absent"), ("GET", "")]
        requests += [("PUT", "/new"), ("GET", "/public?tagging"), ("DELETE", "")]
        url = cluster.manifest["endpoints"][0] + "/photos"
        return [send_unsigned_request(method, url + path).status for method, path in requests]

    monkeypatch.setenv("GROUPSTORE_ALLOW_PUBLIC_ACLS", "true")
    with LocalCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="public", ACL="public-read")
        client.copy_object(Bucket="photos", Key="copy", CopySource="photos/public")
        assert get_statuses(cluster) == [200, 403, 403, 403, 403, 403, 403]
        client.put_bucket_acl(Bucket="photos", ACL="public-read")
        assert get_statuses(cluster) == [200, 403, 404, 200, 403, 403, 403]
        client.put_bucket_acl(Bucket="photos", ACL="public-read-write")
        client.put_object_acl(Bucket="photos", Key="copy", ACL="public-read")
        assert get_statuses(cluster) == [200, 200, 404, 200, 200, 403, 403]
    monkeypatch.delenv("GROUPSTORE_ALLOW_PUBLIC_ACLS")
    with LocalCluster(tmp_path) as cluster:
        assert set(get_statuses(cluster)) == {403}
