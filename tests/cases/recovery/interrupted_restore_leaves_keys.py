"""A `restore` that SIGINT interrupts must remove its unencrypted temporary copy of the index.

--control sends no signal.
"""

import signal
import subprocess
import time

from recovery_cluster import IS_CONTROL, Cluster, retry_request, run_case


def find_violation():
    # A child would inherit an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Cluster(shard_count=16, role_keys={"index": {"sync_latency_ms": "10"}}) as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        time.sleep(5)
        cluster.prepare_restore()
        temporary_directory = cluster.directory / "temporary"
        temporary_directory.mkdir()
        command = [
            cluster.binary,
            "admin",
            "restore",
            "--accept-data-loss",
            "--temporary-dir",
            temporary_directory,
            "--storage-nodes",
            cluster.join_addresses("storage"),
            "--index-nodes",
            cluster.join_addresses("index"),
        ]
        process = subprocess.Popen(
            command, env=cluster.get_environment(), stdout=subprocess.PIPE, text=True
        )
        assert "The archive is complete" in process.stdout.readline()
        if not IS_CONTROL:
            process.send_signal(signal.SIGINT)
        process.communicate(timeout=60)
        paths = list(temporary_directory.glob("*/*"))
        has_secret_key = any(
            cluster.credential["secret_key"].encode() in path.read_bytes() for path in paths
        )
        return bool(
            paths
        ), f"{len(paths)} files remain; one holds the root secret key: {has_secret_key}"


run_case(find_violation)
