"""Admission control with default settings, under real load."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from local_cluster import BINARY, LocalCluster, wait_until
from s3_clients import create_client


def run_bench_with_key(cluster, key, *arguments):
    variables = {"AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
    command = [BINARY, "bench", "--json", f"--endpoints={cluster.manifest['endpoints'][0]}"]
    return json.loads(subprocess.check_output([*command, *arguments], env=os.environ | variables))


def test_flood_of_one_key_gets_no_request_of_a_quiet_key_refused(tmp_path):
    with LocalCluster(tmp_path, "--gateways=1", "--disk-bandwidth=20MB") as cluster:
        create_client(cluster).create_bucket(Bucket="bench")
        result = cluster.run_admin("create-key", "quiet", "--admin", f"--cluster={tmp_path}")
        with ThreadPoolExecutor(1) as pool:
            flood_arguments = "--connections=2000", "--size=100KB", "--threads=2"
            flood = pool.submit(cluster.run_bench, *flood_arguments, "--duration-seconds=8")
            metric = 'groupstore_events_total{event="slow_down"}'
            wait_until(lambda: cluster.sum_metrics("gateway")[metric] > 20_000)
            quiet_arguments = "--rate=50", "--size=100KB", "--connections=100", "--threads=1"
            times = "--warmup-seconds=0", "--duration-seconds=4"
            quiet = run_bench_with_key(cluster, json.loads(result.stdout), *quiet_arguments, *times)
        assert flood.result()["put"]["refused_count"] > flood.result()["put"]["success_count"] > 0
    assert (quiet["put"]["success_count"], quiet["put"]["refused_count"]) == (200, 0)


def test_slow_syncs_need_no_setting(tmp_path):
    """A PUT takes about 0.35 s, so over 1,024 are in flight although the cluster is almost idle."""
    with LocalCluster(tmp_path, "--gateways=1", "--sync-latency-ms=80..120") as cluster:
        arguments = "--rate=3500", "--connections=4000", "--size=4KiB", "--threads=2"
        summary = cluster.run_bench(*arguments, "--warmup-seconds=4", "--duration-seconds=4")["put"]
    assert (summary["success_count"], summary["refused_count"]) == (14_000, 0)


def test_archive_of_many_shards_stays_current_on_slow_disks(tmp_path):
    """Each disk gets 96 appends per second, and has time for 20 syncs."""
    arguments = "--gateways=1", "--shards=256", "--sync-latency-ms=50"
    with LocalCluster(tmp_path, *arguments) as cluster:
        snapshot_metric = 'groupstore_events_total{event="index_archive_snapshot"}'
        wait_until(lambda: cluster.sum_metrics("index")[snapshot_metric] > 256)
        summary = cluster.run_bench("--rate=1000", "--size=4KiB", "--duration-seconds=10")["put"]
        assert cluster.get_status()["archive_lag_ms"] < 5000
    assert (summary["success_count"], summary["refused_count"]) == (10_000, 0)
