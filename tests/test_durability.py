import contextlib
import itertools
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from botocore.exceptions import BotoCoreError, ClientError

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, read_object

SLOW_DISKS = "--sync-latency-ms=2..10"


def generate_body(key):
    generator = random.Random(key)
    return generator.randbytes(generator.choice([4 << 10, 200 << 10]))


def test_clusters_of_the_tests_write_directly_to_a_device(tmp_path):
    def read_group_flags(node):
        process = Path(f"/proc/{node['pid']}")
        for link in (process / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if link.readlink().suffix == ".group":
                    yield int((process / "fdinfo" / link.name).read_text().split()[3], 8)

    command = ["stat", "--file-system", "--format=%T", tmp_path]
    assert subprocess.check_output(command, text=True).strip() not in ("tmpfs", "ramfs")
    with LocalCluster(tmp_path, "--storage-nodes=3", "--gateways=1") as cluster:
        for node in cluster.list_nodes("storage"):
            assert any(flags & os.O_DIRECT for flags in read_group_flags(node))


def test_concurrent_uploaders_share_syncs(tmp_path):
    with LocalCluster(tmp_path, SLOW_DISKS) as cluster:
        report = cluster.run_bench(
            "--connections=1000",
            "--size=4KiB",
            "--read-back",
            "--warmup-seconds=0",
            "--duration-seconds=3",
        )
        storage, index = cluster.sum_metrics("storage"), cluster.sum_metrics("index")
    for summary in report["put"], report["get"]:
        assert summary["success_count"] >= 1000
        assert summary["refused_count"] == summary["error_count"] == 0, summary
        assert summary["wrong_answer_count"] == 0, summary
    replica_write_count = 3 * report["put"]["success_count"]
    assert replica_write_count > 2 * storage['groupstore_events_total{event="group_sync"}'] > 0
    assert replica_write_count > 2 * index['groupstore_events_total{event="raft_sync"}'] > 0


def test_acknowledged_objects_survive_sigkill_of_every_process(tmp_path):
    acknowledged_keys = []

    def upload_until_failure(client, uploader_index):
        for number in itertools.count():
            key = f"{uploader_index}/{number}"
            try:
                client.put_object(Bucket="photos", Key=key, Body=generate_body(key))
            except ClientError:
                continue
            except BotoCoreError:
                return
            acknowledged_keys.append(key)

    with ThreadPoolExecutor(16) as pool, LocalCluster(tmp_path, SLOW_DISKS) as cluster:
        clients = [create_client(cluster, index, retries={"max_attempts": 0}) for index in (0, 1)]
        create_client(cluster).create_bucket(Bucket="photos")
        uploads = pool.map(upload_until_failure, clients * 8, range(16))
        wait_until(lambda: len(acknowledged_keys) >= 500)
        cluster.launcher.kill()
        cluster.kill_nodes(cluster.list_nodes())
        list(uploads)

    with LocalCluster(tmp_path) as reopened:
        assert reopened.manifest["secret_key"] == cluster.manifest["secret_key"]
        client = create_client(reopened)
        # The first read of a direct write is from the device, and the second by `sendfile`.
        for key in acknowledged_keys * 2:
            assert read_object(client, "photos", key) == generate_body(key)


def test_faults_are_injectable_only_when_enabled(cluster, tmp_path):
    def inject_faults(target):
        node = f"--node={target.list_nodes('index')[0]['rpc_address']}"
        return [
            target.run_admin("set-sync-latency", node, "5"),
            target.run_admin("throttle", node, "--entries-per-second=100"),
        ]

    assert all("without --fault-injection" in result.stderr for result in inject_faults(cluster))
    with LocalCluster(tmp_path, "--fault-injection", "--storage-nodes=3") as enabled:
        assert [result.returncode for result in inject_faults(enabled)] == [0, 0]
