"""An overloaded gateway keeps serving, and answers within 2 s."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from local_cluster import LocalCluster, create_certificate, wait_until
from s3_clients import create_client, read_object

REFUSAL_METRIC = 'groupstore_events_total{event="slow_down"}'
PROBE_RATE = 5


def probe_puts(client, duration_seconds, certificate_file=None):
    """Starts PUTs at a fixed rate, on new connections. Returns the status and latency of each."""
    url = client.generate_presigned_url("put_object", {"Bucket": "bench", "Key": "probe"})

    def send_put(index):
        time.sleep(index / PROBE_RATE)
        with urllib3.PoolManager(ca_certs=certificate_file, retries=False, timeout=30) as manager:
            start = time.monotonic()
            try:
                status = manager.request("PUT", url, body=bytes(200_000)).status
            except urllib3.exceptions.HTTPError:
                status = None
            return status, time.monotonic() - start

    count = PROBE_RATE * duration_seconds
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(send_put, range(count)))


class LateAnswerError(AssertionError):
    """A probe waited for 2 s or more, and the test's other assertions held."""


LATE_ANSWER_BUG = pytest.mark.xfail(
    raises=LateAnswerError, strict=False, reason="known issue that depends on timing"
)


@pytest.mark.parametrize(
    ("size", "connection_count"),
    [("200KB", 4000), pytest.param("3MB", 1000, marks=LATE_ANSWER_BUG)],
)
def test_spike_over_https_keeps_writes_going(tmp_path, monkeypatch, size, connection_count):
    """The gateway has one core to itself, which the refused bodies alone could fill."""
    gateway_core, *other_cores = map(str, sorted(os.sched_getaffinity(0)))
    other_cpus = ",".join(other_cores)
    certificate_file, key_file = create_certificate(tmp_path)
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file))
    flags = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
    arguments = "--gateways=1", f"--gateway-args=--memory-budget 4GiB --threads 1 {flags}"
    with LocalCluster(tmp_path / "data", *arguments) as cluster, ThreadPoolExecutor(1) as pool:
        for node in cluster.list_nodes():
            cpus = gateway_core if node["role"] == "gateway" else other_cpus
            subprocess.check_output(["taskset", "--all-tasks", "-pc", cpus, str(node["pid"])])

        def measure_rate(duration_seconds, *options):
            times = "--warmup-seconds=2", f"--duration-seconds={duration_seconds}"
            report = cluster.run_bench(f"--size={size}", *times, *options, cpus=other_cpus)
            return report["put"]["success_count"] / duration_seconds

        capacity = measure_rate(1, "--connections=50")
        options = f"--connections={connection_count}", "--retries=2", "--max-send-delay-ms=50"
        previous_count = cluster.sum_metrics("gateway")[REFUSAL_METRIC]
        spike = pool.submit(measure_rate, 8, f"--rate={int(3 * capacity)}", *options)
        wait_until(lambda: cluster.sum_metrics("gateway")[REFUSAL_METRIC] > previous_count)
        probes = probe_puts(create_client(cluster), 6, certificate_file)
        print(f"{capacity=} {spike.result()=} {probes=}")
    assert spike.result() > capacity / 8
    assert sum(status in (200, 503) for status, _ in probes) > len(probes) / 2
    if (max_latency := max(latency for _, latency in probes)) >= 2:
        raise LateAnswerError(f"{max_latency=} is not below 2 s")


def test_downloads_share_slow_disks_with_each_other_and_with_uploads(tmp_path):
    """The disks need 5 s for all downloads, and 1.7 s for the reads that those start at once."""
    video = os.urandom(20 << 20)
    with LocalCluster(
        tmp_path, "--fault-injection", "--gateway-args=--memory-budget 16GiB"
    ) as cluster:
        reader = create_client(cluster, 1, max_pool_connections=40, retries={"max_attempts": 8})
        reader.create_bucket(Bucket="bench")
        for index in range(20):
            reader.put_object(Bucket="bench", Key=str(index), Body=video)
        for node in cluster.list_nodes("storage"):
            arguments = "25MB", f"--node={node['name']}", f"--cluster={tmp_path}"
            cluster.run_admin("set-disk-bandwidth", *arguments).check_returncode()
        with ThreadPoolExecutor(40) as pool:
            downloads = pool.map(
                lambda index: read_object(reader, "bench", str(index % 20)) == video, range(40)
            )
            probes = probe_puts(create_client(cluster), 8)
            assert all(downloads)
    assert sum(status == 200 for status, _ in probes) > len(probes) * 3 / 4, probes
