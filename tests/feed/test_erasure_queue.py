"""Erasures and undeletes that an access key requests through a gateway, and their queue."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from feed_cluster import FeedCluster

from file_search import create_marker, list_files_with
from local_cluster import BINARY, wait_until
from s3_clients import list_keys, list_versions, send_unsigned_request, set_versioning

PASS_METRIC = 'groupstore_events_total{event="requested_erasure_pass"}'
LOOKUP_METRIC = 'groupstore_events_total{event="audit_lookups"}'


@pytest.fixture
def key(cluster, bucket):
    return create_key(cluster, f"eraser-{bucket}", f"--erase={bucket}/users/")


def create_key(cluster, name, *grants):
    return cluster.read_json("admin", "create-key", name, *grants)


def send_request(cluster, key, path, document=None, headers=None):
    body = document if isinstance(document, str | None) else json.dumps(document)
    url = cluster.manifest["endpoints"][0] + path
    request = AWSRequest("GET" if body is None else "POST", url, headers, body)
    if key:
        credentials = Credentials(key["access_key"], key["secret_key"])
        S3SigV4Auth(credentials, "s3", "us-east-1").add_auth(request)
    return send_unsigned_request(request.method, url, headers=dict(request.headers), body=body)


def request_erasure(cluster, key, bucket, *prefixes, headers=None, **fields):
    document = {"prefixes": prefixes, **fields}
    response = send_request(cluster, key, f"/{bucket}?erase", document, headers)
    assert response.status == 202, response.data
    return response.json()["id"]


def wait_for_state(cluster, erasure_id, state):
    def has_state():
        result = cluster.run("admin", "get-erasure", erasure_id)
        return result.returncode == 0 and json.loads(result.stdout)["state"] == state

    wait_until(has_state)
    return cluster.read_json("admin", "get-erasure", erasure_id)


def run_pass(cluster):
    """An erasure without a delay starts a pass, which every removed erasure shares."""
    cluster.read_json("admin", "erase", f"{cluster.create_bucket()}/absent/")


def run_with_key(cluster, key, *arguments):
    variables = {"AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
    command = [BINARY, "admin", *arguments, f"--s3-endpoint={cluster.manifest['endpoints'][1]}"]
    return json.loads(subprocess.check_output(command, env=variables, timeout=120))


def get_time_between_writes():
    time.sleep(0.01)
    text = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.01)
    return text


def test_erasures_share_one_pass_and_leave_no_prefix(cluster, client, bucket, key, tmp_path):
    names = [create_marker(f"shared {number}") for number in range(4)]
    prefixes = [f"users/{name}/" for name in names]
    sizes = [100, 70_000, 5 << 20, 0]
    for prefix, size in zip(prefixes, sizes, strict=True):
        client.put_object(Bucket=bucket, Key=f"{prefix}photo", Body=bytes(size))
    upload = {"Bucket": bucket, "Key": f"{prefixes[1]}video"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    client.upload_part(**upload, PartNumber=1, Body=bytes(1000))
    client.put_object(Bucket=bucket, Key="users/kept/photo", Body=b"kept")
    prefix_file = tmp_path / "prefixes"
    prefix_file.write_text("\n".join([f"users/{number}/" for number in range(997)] + prefixes[1:]))
    ids = [
        run_with_key(cluster, key, "erase", *arguments, "--no-wait")["id"]
        for arguments in ([f"{bucket}/{prefixes[0]}"], [bucket, f"--prefix-file={prefix_file}"])
    ]
    for erasure_id in ids:
        assert wait_for_state(cluster, erasure_id, "removed")["finished"] is None
    assert list_keys(client, bucket) == ["users/kept/photo"]
    assert list_files_with(cluster, *names)

    pass_count = cluster.sum_metrics("storage")[PASS_METRIC]
    run_pass(cluster)
    receipts = [run_with_key(cluster, key, "get-erasure", each, "--wait") for each in ids]
    assert cluster.sum_metrics("storage")[PASS_METRIC] == pass_count + 1
    assert list_files_with(cluster, *names) == []
    results = receipts[0]["prefixes"] + receipts[1]["prefixes"][997:]
    assert [result["byte_count"] for result in results] == sizes
    assert [result["upload_count"] for result in results] == [0, 1, 0, 0]
    assert {result["outcome"] for result in receipts[1]["prefixes"][:997]} == {"no_match"}


def test_pass_looks_up_no_record_of_an_audited_group(tmp_path):
    with FeedCluster(tmp_path) as cluster:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        name = create_marker("audited")
        # No object is empty: a pass may relocate its one-byte record, whose new group is unaudited.
        for number in range(1, 20):
            for account in name, "kept":
                client.put_object(
                    Bucket=bucket, Key=f"{account}/{number}", Body=bytes(5000 * number)
                )
        run_pass(cluster)
        run_pass(cluster)
        lookup_count = cluster.sum_metrics("storage")[LOOKUP_METRIC]
        assert cluster.read_json("admin", "erase", f"{bucket}/{name}/")["version_count"] == 19
        assert list_files_with(cluster, name) == []
        assert cluster.sum_metrics("storage")[LOOKUP_METRIC] == lookup_count > 0


def test_erased_empty_object_leaves_no_name(tmp_path):
    with FeedCluster(tmp_path) as cluster:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        name = create_marker("empty")
        for account in name, "kept":
            client.put_object(Bucket=bucket, Key=f"{account}/0")
        run_pass(cluster)
        assert list_files_with(cluster, name)
        assert cluster.read_json("admin", "erase", f"{bucket}/{name}/")["version_count"] == 1
        assert list_files_with(cluster, name) == []


def test_versions_of_several_pages_are_removed_and_the_receipt_outlives_the_bucket(
    cluster, client, bucket, key
):
    set_versioning(client, bucket, "Enabled")
    for _ in range(300):
        client.put_object(Bucket=bucket, Key="users/1/photo")
    client.delete_object(Bucket=bucket, Key="users/1/photo")
    erasure_id = request_erasure(cluster, key, bucket, "users/1/")
    wait_for_state(cluster, erasure_id, "removed")
    client.delete_bucket(Bucket=bucket)
    run_pass(cluster)
    rotated_key = cluster.read_json("admin", "rotate-key", key["access_key"])
    receipt = send_request(cluster, rotated_key, f"/?erasure={erasure_id}").json()
    expected = {"state": "erased", "version_count": 300, "delete_marker_count": 1}
    assert receipt.items() >= expected.items()


def test_retry_returns_the_same_erasure_and_keeps_later_objects(cluster, client, bucket, key):
    headers = {"Idempotency-Key": "ticket-1"}
    erasure_id = request_erasure(cluster, key, bucket, "users/1/", headers=headers)
    wait_for_state(cluster, erasure_id, "removed")
    client.put_object(Bucket=bucket, Key="users/1/later", Body=b"later")
    assert request_erasure(cluster, key, bucket, "users/1/", headers=headers) == erasure_id
    assert request_erasure(cluster, key, bucket, "users/2/", headers=headers) != erasure_id
    run_pass(cluster)
    assert client.get_object(Bucket=bucket, Key="users/1/later")["Body"].read() == b"later"


def test_curl_requests_an_erasure_and_its_deadline_starts_the_pass(cluster, client, bucket):
    def run_curl(path, *arguments):
        user = f"{cluster.manifest['access_key']}:{cluster.manifest['secret_key']}"
        command = ["curl", "-sSf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", user, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        url = cluster.manifest["endpoints"][0] + path
        return json.loads(subprocess.check_output([*command, url, *arguments]))

    client.put_object(Bucket=bucket, Key="photo")
    document = '{"whole_bucket": true, "deadline_seconds": 5}'
    erasure_id = run_curl(f"/{bucket}?erase=", "-d", document)["id"]
    wait_for_state(cluster, erasure_id, "erased")
    assert run_curl(f"/?erasure={erasure_id}")["version_count"] == 1


def test_invalid_request_records_nothing(cluster, bucket):
    pending_count = cluster.read_json("status", "--json")["erasures"]["pending_count"]
    for document in [
        "",
        "{",
        " " * (2 << 20),
        {},
        {"prefix": "a"},
        {"prefixes": "a"},
        {"prefixes": [""]},
        {"prefixes": ["a*"]},
        {"prefixes": ["a", "ab"]},
        {"prefixes": ["a" * 1025]},
        {"prefixes": [f"{number}/" for number in range(1001)]},
        {"prefixes": [f"{number:01000}" for number in range(300)]},
        {"prefixes": ["a"], "whole_bucket": True},
        {"prefixes": ["a"], "dry_run": True},
        {"prefixes": ["a"], "deadline_seconds": -1},
        {"prefixes": ["a"], "deadline_seconds": 2**64 - 1},
    ]:
        response = send_request(cluster, cluster.manifest, f"/{bucket}?erase", document)
        assert response.status == 400, str(document)[:80]
    assert cluster.read_json("status", "--json")["erasures"]["pending_count"] == pending_count
    for erasure_id, expected_status in ("", 400), ("xyz", 400), ("0" * 32, 404):
        response = send_request(cluster, cluster.manifest, f"/?erasure={erasure_id}")
        assert response.status == expected_status
    assert "each bucket" in cluster.read_error("admin", "erase", f"{bucket}/a", "other/b")
    assert "also covers" in cluster.read_error("admin", "erase", f"{bucket}/a", f"{bucket}/ab")


def test_only_an_erase_grant_that_covers_every_prefix_permits(cluster, client, bucket, key):
    set_versioning(client, bucket, "Enabled")
    client.put_object(Bucket=bucket, Key="users/1/photo")
    grants = [f"--{permission}={bucket}" for permission in ("read", "write", "replicate")]
    other_key = create_key(cluster, "writer", *grants, "--erase=another-bucket")
    at = get_time_between_writes()
    for caller, operation, document in [
        (None, "erase", {"prefixes": ["users/1/"]}),
        (other_key, "erase", {"prefixes": ["users/1/"]}),
        (key, "erase", {"prefixes": ["users/1/", "staff/"]}),
        (key, "erase", {"prefixes": ["users"]}),
        (key, "erase", {"whole_bucket": True}),
        (key, "erase", {"prefixes": ["users/1/"], "deadline_seconds": 0}),
        (other_key, "undelete", {"prefix": "users/", "at": at}),
        (key, "undelete", {"prefix": "", "at": at}),
    ]:
        assert send_request(cluster, caller, f"/{bucket}?{operation}", document).status == 403
    erasure_id = request_erasure(cluster, key, bucket, "users/2/")
    responses = [
        send_request(cluster, x, f"/?erasure={erasure_id}") for x in (None, other_key, key)
    ]
    assert [response.status for response in responses] == [403, 404, 200]
    run_pass(cluster)
    assert list_keys(client, bucket) == ["users/1/photo"]


def test_policy_allows_whole_prefixes_and_any_deny_below_refuses(cluster, client, bucket, key):
    def create_statement(effect, principal, action, pattern):
        resource = f"arn:aws:s3:::{bucket}/{pattern}"
        return {"Effect": effect, "Principal": principal, "Action": action, "Resource": resource}

    def get_status(caller, prefix):
        return send_request(cluster, caller, f"/{bucket}?erase", {"prefixes": [prefix]}).status

    set_versioning(client, bucket, "Enabled")
    guest = create_key(cluster, "guest", "--read=another-bucket")
    statements = [
        create_statement("Allow", "*", "s3:EraseObjects", "guests/*"),
        create_statement("Allow", {"AWS": guest["access_key"]}, "s3:UndeleteObjects", "users/*"),
        create_statement("Deny", "*", "s3:DeleteObjectVersion", "users/1/evidence/*"),
        create_statement("Deny", "*", "s3:PutObject", "users/2/frozen"),
    ]
    statements.append(create_statement("Allow", "*", "s3:Delete*", "users/3/*"))
    statements[-1]["NotAction"] = statements[-1].pop("Action")
    client.delete_public_access_block(Bucket=bucket)
    client.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": statements}))
    wait_until(lambda: get_status(guest, "guests/1/") == 202)
    assert get_status(None, "guests/1/") == get_status(guest, "guests") == 403
    assert get_status(guest, "users/3/") == 403
    assert get_status(key, "users/1/") == get_status(cluster.manifest, "users/") == 403
    assert get_status(key, "users/1/photos/") == 202
    for prefix, expected_status in ("users/1/", 200), ("users/2/", 403), ("guests/", 403):
        document = {"prefix": prefix, "at": get_time_between_writes()}
        assert (
            send_request(cluster, guest, f"/{bucket}?undelete", document).status == expected_status
        )


def test_access_key_undeletes_its_prefix(cluster, client, bucket, key):
    def get_status(at):
        document = {"prefix": "users/", "at": at}
        return send_request(cluster, key, f"/{bucket}?undelete", document).status

    assert get_status(get_time_between_writes()) == 400
    set_versioning(client, bucket, "Enabled")
    assert get_status("yesterday") == get_status("9000-01-01T00:00:00Z") == 400
    for name in "users/1/photo", "users/2/photo":
        client.put_object(Bucket=bucket, Key=name)
    arguments = "undelete", f"{bucket}/users/1/", f"--at={get_time_between_writes()}"
    for name in "users/1/photo", "users/2/photo":
        client.delete_object(Bucket=bucket, Key=name)
    assert run_with_key(cluster, key, *arguments, "--dry-run")["restored_count"] == 1
    assert list_keys(client, bucket) == []
    assert run_with_key(cluster, key, *arguments)["restored_count"] == 1
    assert list_keys(client, bucket) == ["users/1/photo"]


def test_resent_undelete_gets_its_first_answer_and_reverts_no_write(cluster, client, bucket, key):
    def send_undelete(request_id):
        headers = {"Idempotency-Key": request_id}
        response = send_request(cluster, key, f"/{bucket}?undelete", document, headers)
        assert response.status == 200, response.data
        return response.json()

    set_versioning(client, bucket, "Enabled")
    names = "users/deleted", "users/untouched"
    for name in names:
        client.put_object(Bucket=bucket, Key=name, Body=b"old")
    document = {"prefix": "users/", "at": get_time_between_writes()}
    client.delete_object(Bucket=bucket, Key=names[0])
    report = send_undelete("restore-1")
    assert report["restored_count"] == 1
    for name in names:
        client.put_object(Bucket=bucket, Key=name, Body=b"new")
    versions = list_versions(client, bucket)
    assert send_undelete("restore-1") == report
    assert list_versions(client, bucket) == versions
    assert send_undelete("restore-2")["restored_count"] == 2


def test_slow_undelete_outlasts_the_request_timeout(tmp_path):
    with FeedCluster(tmp_path, "--shards=64", "--index-args=--sync-latency-ms=200..210") as cluster:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(client, bucket, "Enabled")
        names = [f"{number}" for number in range(300)]
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(lambda name: client.put_object(Bucket=bucket, Key=name), names))
            document = {"prefix": "", "at": get_time_between_writes()}
            list(pool.map(lambda name: client.delete_object(Bucket=bucket, Key=name), names))
        response = send_request(cluster, cluster.manifest, f"/{bucket}?undelete", document)
        assert response.data.startswith(b" ") and response.json()["restored_count"] == len(names)


def test_erasure_survives_crashes_and_is_overdue_while_a_node_is_down(tmp_path):
    def get_gauge(name):
        return cluster.sum_metrics("index")[f'groupstore_state{{name="cluster_{name}_erasures"}}']

    with FeedCluster(tmp_path, "--index-args=--sync-latency-ms=20..30") as cluster:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(client, bucket, "Enabled")
        name = create_marker("crash")
        prefixes = [f"{number}/{name}/" for number in range(400)]
        with ThreadPoolExecutor(10) as pool:
            put_photo = partial(client.put_object, Bucket=bucket, Body=b"photo")
            list(pool.map(lambda prefix: put_photo(Key=f"{prefix}photo"), [*prefixes, "kept/"]))
        erasure_id = request_erasure(
            cluster, cluster.manifest, bucket, *prefixes, deadline_seconds=1
        )
        wait_until(lambda: len(list_versions(client, bucket)) <= len(prefixes))
        cluster.kill_nodes(cluster.list_nodes())
        absent_node = cluster.list_nodes("storage")[0]
        for node in cluster.list_nodes("index") + cluster.list_nodes("storage")[1:]:
            cluster.restart_node(node)

        wait_for_state(cluster, erasure_id, "removed")
        assert absent_node["name"] in cluster.read_error(
            "admin", "get-erasure", erasure_id, "--wait"
        )
        status = cluster.run("status").stdout
        assert "1 erasures are past their deadline" in status and "1 pending" in status
        index_count = len(cluster.list_nodes("index"))
        wait_until(lambda: get_gauge("overdue") == get_gauge("pending") == index_count)

        cluster.restart_node(absent_node)
        receipt = wait_for_state(cluster, erasure_id, "erased")
        assert list_files_with(cluster, name) == []
        assert (receipt["outcome"], receipt["not_reached"]["nodes"]) == ("removed", [])
        assert [result["version_count"] for result in receipt["prefixes"]] == [1] * len(prefixes)
        wait_until(lambda: get_gauge("overdue") == get_gauge("pending") == 0)
        cluster.restart_node(cluster.list_nodes("gateway")[0])
        assert list_keys(client, bucket) == ["kept/photo"]


def test_waiting_command_outlasts_a_pause_of_all_index_nodes(tmp_path):
    with FeedCluster(tmp_path) as cluster, ThreadPoolExecutor() as executor:
        scope = f"{cluster.create_bucket()}/users/"
        receipt = executor.submit(cluster.read_json, "admin", "erase", scope, "--deadline=20s")
        wait_until(lambda: receipt.done() or cluster.get_status()["erasures"]["pending_count"])
        pids = [node["pid"] for node in cluster.list_nodes("index")]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(11)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        assert receipt.result()["state"] == "erased"
