"""Real file systems fill up. Each node has a small tmpfs in a mount namespace of its own."""

import itertools
import json
import random
import shlex
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from local_cluster import is_running, wait_until
from operations.operated_cluster import OperatedCluster, generate_body
from s3_clients import create_client, expect_error, list_keys, read_object, send_raw_request

MOUNT_SCRIPT = 'mount -t tmpfs -o size=48m tmpfs "$0" && exec "$@"'
MOUNT_COMMAND = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT]
WRAPPER = f"{shlex.join(MOUNT_COMMAND)} {{data_dir}}"


def send_put(cluster):
    return send_raw_request(cluster, "PUT", "/photos/new", bytes(200 << 10))[0]


def locate_mounted_directory(node):
    return Path(f"/proc/{node['pid']}/root{node['data_directory']}")


def read_request_ids(nodes):
    lines = (line for node in nodes for line in Path(node["log_file"]).read_text().splitlines())
    return {json.loads(line).get("request_id") for line in lines}


def test_full_storage_refuses_puts_until_objects_are_deleted(tmp_path):
    arguments = [f"--{role}-args=--log-format=json" for role in ("gateway", "storage")]
    arguments += ["--storage-nodes=3", "--storage-args=--group-size=4MiB"]
    arguments += [f"--storage-wrapper={WRAPPER}"]
    with OperatedCluster(tmp_path, *arguments) as cluster:
        client, keys = create_client(cluster, retries={"max_attempts": 0}), []
        client.create_bucket(Bucket="photos")
        with pytest.raises(ClientError, match="SlowDown") as refusal:
            for key in map(str, itertools.count()):
                client.put_object(Bucket="photos", Key=key, Body=generate_body(key))
                keys.append(key)
        assert sum(len(generate_body(key)) for key in keys) > 24 << 20
        request_id = refusal.value.response["ResponseMetadata"]["RequestId"]
        for role in "gateway", "storage":
            assert request_id in read_request_ids(cluster.list_nodes(role))
        wait_until(lambda: "of the capacity is free" in str(cluster.get_status()["problems"]))

        for key in keys:
            assert read_object(client, "photos", key) == generate_body(key)
        for key in keys[::2]:
            client.delete_object(Bucket="photos", Key=key)
        wait_until(lambda: send_put(cluster) == 200)
        cluster.check_output("admin", "fsck", "--read-data", "--strict")


def test_full_majority_of_index_disks_allows_only_reads_and_deletions(tmp_path):
    def fill_disk(node):
        path = locate_mounted_directory(node) / "filler"
        usage = shutil.disk_usage(path.parent)
        path.write_bytes(bytes(usage.free - usage.total // 25))
        wait_until(lambda: node["name"] in str(cluster.get_status()["problems"]))
        return path

    with OperatedCluster(tmp_path, f"--index-wrapper={WRAPPER}") as cluster:
        client = create_client(cluster, retries={"max_attempts": 0})
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old", Body=b"old")
        filler, _ = map(fill_disk, cluster.list_nodes("index")[:2])
        wait_until(lambda: send_put(cluster) == 503)
        assert "index disks are full" in str(cluster.get_status()["problems"])
        tagging = {"TagSet": [{"Key": "album", "Value": "holiday"}]}
        for request in [
            lambda: client.put_object_tagging(Bucket="photos", Key="old", Tagging=tagging),
            lambda: client.create_multipart_upload(Bucket="photos", Key="video"),
            lambda: client.create_bucket(Bucket="other"),
        ]:
            with expect_error("SlowDown"):
                request()
        assert read_object(client, "photos", "old") == b"old"
        client.delete_object(Bucket="photos", Key="old")
        assert list_keys(client, "photos", Prefix="old") == []
        filler.unlink()
        wait_until(lambda: send_put(cluster) == 200)


def delete_keys(client, keys):
    """Returns the number of keys that were refused."""
    objects = [{"Key": key} for key in keys]
    try:
        response = client.delete_objects(Bucket="photos", Delete={"Objects": objects})
    except ClientError as error:
        errors = [error.response["Error"]] * len(keys)
    else:
        errors = response.get("Errors", [])
    assert {error["Code"] for error in errors} <= {"SlowDown"}
    return len(errors)


def test_no_client_load_fills_the_index_disks(tmp_path):
    with OperatedCluster(tmp_path, f"--index-wrapper={WRAPPER}") as cluster:
        client, keys = create_client(cluster, retries={"max_attempts": 0}), []
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old", Body=b"old")
        nodes = cluster.list_nodes("index")

        def is_put_accepted(key):
            headers = {"Content-Disposition": random.Random(key).randbytes(3500).hex()}
            status, _ = send_raw_request(cluster, "PUT", f"/photos/{key}", headers=headers)
            keys.append(key)
            return status == 200

        def upload_until_refused(_):
            while is_put_accepted(f"large-{next(numbers)}"):
                pass

        def find_free_fraction():
            usages = (shutil.disk_usage(locate_mounted_directory(node)) for node in nodes)
            return min(usage.free / usage.total for usage in usages)

        def is_full():
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(upload_until_refused, range(8)))
            return find_free_fraction() < 0.25

        numbers = itertools.count()
        wait_until(is_full)
        assert len(keys) > 2000

        # Each deletion of an absent key adds a request record.
        for batch in range(2000):
            if delete_keys(client, [f"absent-{batch}-{number}" for number in range(1000)]) == 1000:
                break
        else:
            raise AssertionError("two million request records fit on the disks")
        assert find_free_fraction() > 0.02
        assert read_object(client, "photos", "old") == b"old"

        for start in range(0, len(keys), 1000):
            delete_keys(client, keys[start : start + 1000])
        assert list_keys(client, "photos") == ["old"]
        wait_until(lambda: send_put(cluster) == 200)
        assert all(is_running(node["pid"]) for node in nodes)


def test_index_node_resumes_after_another_program_filled_its_disk(tmp_path):
    with OperatedCluster(tmp_path, f"--index-wrapper={WRAPPER}") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old", Body=b"old")
        # The other two nodes keep accepting commands, which this one must write.
        node, other, _ = cluster.list_nodes("index")
        filler = locate_mounted_directory(node) / "filler"
        with pytest.raises(OSError, match="No space left"):
            filler.write_bytes(bytes(48 << 20))
        for number in range(500):
            client.put_object(Bucket="photos", Key=str(number), Metadata={"padding": "x" * 1900})
        assert is_running(node["pid"])
        filler.unlink()
        cluster.kill_nodes([other])
        wait_until(lambda: send_put(cluster) == 200)
        assert read_object(client, "photos", "old") == b"old"
