"""Real file systems fill up. Each node has a small tmpfs in a mount namespace of its own."""

import itertools
import json
import shlex
import shutil
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from local_cluster import wait_until
from operations.operated_cluster import OperatedCluster, generate_body, run_command
from s3_clients import create_client, list_keys, read_object, send_raw_request

MOUNT_SCRIPT = 'mount -t tmpfs -o size=48m tmpfs "$0" && exec "$@"'
MOUNT_COMMAND = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT]
WRAPPER = f"{shlex.join(MOUNT_COMMAND)} {{data_dir}}"


@pytest.fixture(autouse=True)
def require_mount_namespaces(tmp_path):
    if run_command([*MOUNT_COMMAND, tmp_path, "true"]).returncode:
        pytest.skip("mount namespaces are not permitted")


def send_put(cluster):
    return send_raw_request(cluster, "PUT", "/photos/new", bytes(200 << 10))[0]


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


def test_full_majority_of_index_disks_refuses_only_puts(tmp_path):
    def fill_disk(node):
        path = Path(f"/proc/{node['pid']}/root{node['data_directory']}/filler")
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
        assert read_object(client, "photos", "old") == b"old"
        client.delete_object(Bucket="photos", Key="old")
        assert list_keys(client, "photos", Prefix="old") == []
        filler.unlink()
        wait_until(lambda: send_put(cluster) == 200)
