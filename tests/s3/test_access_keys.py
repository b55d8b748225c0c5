import json

import pytest

from local_cluster import LocalCluster, wait_until
from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    read_object,
    run_key_command,
    send_unsigned_request,
)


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


def import_key(cluster, directory, key, *scope):
    path = directory / "key.json"
    # As an editor on Windows saves it.
    path.write_text(json.dumps(key, indent=2), encoding="utf-8-sig", newline="\r\n")
    arguments = ["create-key", "imported", f"--import={path}", *scope]
    return cluster.run_admin(*arguments, f"--cluster={cluster.manifest_file}")


def test_imported_key_validates_urls_that_were_signed_before(cluster, writer, bucket, tmp_path):
    key = {"access_key": "photo-app@example.org", "secret_key": "old/secret+with=symbols"}
    target = {"Bucket": bucket, "Key": "photo"}
    writer.put_object(**target, Body=b"photo")
    client = create_client(cluster, key=key)
    url = client.generate_presigned_url("get_object", target)
    assert send_unsigned_request("GET", url).status == 403
    for _ in range(2):
        result = import_key(cluster, tmp_path, key, "--read=*")
        assert result.returncode == 0, result.stderr
        assert key["secret_key"] not in result.stdout
    assert send_unsigned_request("GET", url).data == b"photo"
    assert read_object(client, bucket, "photo") == b"photo"
    with expect_error("AccessDenied"):
        client.delete_object(**target)


def test_import_neither_changes_nor_restores_an_existing_key(cluster, tmp_path):
    def assert_refused(imported_key, scope):
        result = import_key(cluster, tmp_path, imported_key, scope)
        assert result.returncode != 0 and "already exists" in result.stderr
        assert key["secret_key"] not in result.stdout + result.stderr

    key = {"access_key": "existing", "secret_key": "the first secret"}
    assert import_key(cluster, tmp_path, key, "--read=*").returncode == 0
    assert_refused(key | {"secret_key": "another secret"}, "--read=*")
    assert_refused(key, "--admin")
    assert "Buckets" in create_client(cluster, key=key).list_buckets()
    run_key_command(cluster, "revoke-key", "existing")
    assert_refused(key, "--read=*")
    (listed,) = [k for k in run_key_command(cluster, "list-keys") if k["access_key"] == "existing"]
    assert not listed["is_active"] and not listed["is_admin"]


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("access_key", "a/b"),
        ("access_key", ""),
        ("secret_key", ""),
        ("secret_key", "long enough\n"),
    ],
)
def test_import_names_the_invalid_field(cluster, tmp_path, field, value):
    key = {"access_key": "invalid", "secret_key": "long enough"} | {field: value}
    result = import_key(cluster, tmp_path, key, "--admin")
    assert result.returncode != 0 and f"{field} in {tmp_path}" in result.stderr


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
