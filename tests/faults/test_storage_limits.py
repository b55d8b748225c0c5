"""Storage nodes with few descriptors, little memory or space, or a disk that stops answering."""

import fcntl
import itertools
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from test_full_disks import WRAPPER

from local_cluster import wait_until
from operations.operated_cluster import OperatedCluster
from s3_clients import create_client, read_object


def list_group_files(node):
    return sorted(Path(node["data_directory"]).rglob("*.group"))


def list_failed_disks(cluster):
    return [disk for disk in cluster.get_map()["disks"].values() if disk["has_failed"]]


def test_more_groups_than_descriptors(tmp_path):
    descriptor_count, body = 128, bytes(60 << 10)
    arguments = ["--storage-nodes=3", "--storage-args=--group-size=64KiB"]
    arguments += [f"--storage-wrapper=prlimit --nofile={descriptor_count}"]
    with OperatedCluster(tmp_path, *arguments) as cluster, ThreadPoolExecutor(8) as pool:
        client = create_client(cluster, retries={"max_attempts": 0})
        client.create_bucket(Bucket="photos")
        keys = list(map(str, range(600)))
        for key in keys:
            client.put_object(Bucket="photos", Key=key, Body=body)
        for node in cluster.list_nodes("storage"):
            assert len(list_group_files(node)) > 2 * descriptor_count
        for _ in range(3):
            assert set(pool.map(lambda key: read_object(client, "photos", key), keys)) == {body}
        for key in keys[:50]:
            client.put_object(Bucket="photos", Key=key, Body=body)
        assert list_failed_disks(cluster) == []
        cluster.check_output("admin", "fsck", "--read-data", "--strict")


def test_reclamation_stays_within_the_memory_budget(tmp_path):
    budget_mib = 256
    arguments = ["--storage-nodes=3", f"--storage-args=--memory-budget={budget_mib}MiB"]
    with OperatedCluster(tmp_path, *arguments, "--gateway-args=--download-grace=0s") as cluster:
        load = ["--size=48KiB", "--keys=sequential", "--rate=1500", "--duration-seconds=6"]
        cluster.run_bench(*load, "--connections=50", "--threads=1", "--warmup-seconds=0")
        client = create_client(cluster)
        pages = client.get_paginator("list_objects_v2").paginate(Bucket="bench")
        keys = list(pages.search("Contents[].Key"))
        assert len(keys) * 48 >> 10 > budget_mib
        # Under 1/64 of the records stay live, so each is copied from another part of the file.
        bodies = {key: read_object(client, "bench", key) for key in keys[::70]}
        dead_objects = [{"Key": key} for key in keys if key not in bodies]
        for start in range(0, len(dead_objects), 1000):
            client.delete_objects(Bucket="bench", Delete={"Objects": dead_objects[start:][:1000]})
        cluster.check_output("admin", "reclaim")
        copied_metric = 'groupstore_events_total{event="compaction_copied_bytes"}'
        assert cluster.sum_metrics("storage")[copied_metric] > 0
        for node in cluster.list_nodes("storage"):
            status = Path(f"/proc/{node['pid']}/status").read_text()
            assert int(status.split("VmHWM:")[1].split()[0]) // 1024 <= budget_mib
        assert all(read_object(client, "bench", key) == body for key, body in bodies.items())


def test_repair_leaves_the_compaction_reserve(tmp_path):
    arguments = ["--storage-args=--group-size=4MiB", "--index-args=--repair-delay=1s"]
    with OperatedCluster(tmp_path, *arguments, f"--storage-wrapper={WRAPPER}") as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        with pytest.raises(ClientError, match="SlowDown"):
            for key in map(str, itertools.count()):
                client.put_object(Bucket="photos", Key=key, Body=bytes(400_000))
        wait_until(lambda: "of the capacity is free" in str(cluster.get_status()["problems"]))
        # Each remaining disk now needs a copy of everything, which is more than it holds.
        stopped, *running = cluster.list_nodes("storage")
        cluster.kill_nodes([stopped])
        directories = [Path(f"/proc/{n['pid']}/root{n['data_directory']}") for n in running]
        wait_until(lambda: "lost" in [d["state"] for d in cluster.get_map()["disks"].values()])
        wait_until(lambda: all(shutil.disk_usage(path).free < 2 << 20 for path in directories))
        for _ in range(80):
            for path in directories:
                usage = shutil.disk_usage(path)
                assert usage.free >= usage.total * 0.018
                assert len(list(path.glob("*.group"))) < 20
            time.sleep(0.1)


def test_disk_whose_io_does_not_return_is_failed_and_repaired(tmp_path):
    arguments = ["--storage-args=--disk-timeout=2s --group-size=64KiB"]
    with OperatedCluster(tmp_path, *arguments, "--index-args=--repair-delay=2s") as cluster:
        client, keys = create_client(cluster), list(map(str, range(20)))
        client.create_bucket(Bucket="photos")
        for key in keys:
            client.put_object(Bucket="photos", Key=key, Body=key.encode() * 30_000)
        # Opening a file blocks in the kernel while another process holds a lease on it.
        previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
        # Placement may leave a node out, and the file must be a sealed one with a fragment.
        paths = max(map(list_group_files, cluster.list_nodes("storage")), key=len)
        with paths[0].open() as file:
            wait_until(lambda: try_lease(file))
            with ThreadPoolExecutor(1) as pool:
                pool.submit(cluster.run, "admin", "fsck", "--check-only")
                wait_until(lambda: list_failed_disks(cluster), timeout_seconds=30)
                assert "failed" in str(cluster.get_status()["problems"])
                wait_until(
                    lambda: cluster.run("admin", "fsck", "--check-only", "--strict").returncode == 0
                )
                assert list_failed_disks(cluster)
        signal.signal(signal.SIGIO, previous_handler)
        for key in keys:
            assert read_object(client, "photos", key) == key.encode() * 30_000


def try_lease(file):
    try:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except BlockingIOError:
        return False
    return True


def test_fault_commands_accept_a_cluster_directory(tmp_path):
    with OperatedCluster(tmp_path, "--fault-injection", "--storage-nodes=3") as cluster:
        cluster.check_output("admin", "set-sync-latency", "1")
        cluster.check_output("admin", "set-disk-bandwidth", "--node=storage-1", "1GB")
        cluster.check_output("admin", "throttle", "--added-latency-ms=1")
        counts = {
            node["name"]: Path(node["log_file"]).read_text().count("injecting a fault")
            for node in cluster.list_nodes()
        }
    expected = {"storage-0": 1, "storage-1": 2, "storage-2": 1, "gateway-0": 0}
    assert counts == expected | {f"index-{index}": 2 for index in range(3)}
