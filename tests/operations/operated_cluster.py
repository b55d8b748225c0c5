"""A small local cluster with short controller delays, and a load that tolerates no failure."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

from local_cluster import BINARY, LocalCluster, is_running, wait_until
from s3_clients import create_client, read_object

COMMAND_TIMEOUT_SECONDS = 180


def run_command(command):
    return subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False
    )


def fetch_text(node, path):
    with urllib.request.urlopen(f"http://{node['metrics_address']}{path}", timeout=30) as response:
        return response.read().decode()


def is_answering(node, path):
    try:
        return fetch_text(node, path) == "ok\n"
    except OSError:
        return False


def generate_body(key):
    generator = random.Random(key)
    return generator.randbytes(generator.choice([1 << 10, 4 << 10, 200 << 10]))


class OperatedCluster(LocalCluster):
    def __init__(self, directory, *arguments):
        defaults = ["--storage-nodes=4", "--gateways=1", "--shards=5"]
        super().__init__(directory, *defaults, "--index-args=--down-timeout=2s", *arguments)

    def run(self, *arguments):
        return run_command([BINARY, *arguments, f"--cluster={self.directory}"])

    def check_output(self, *arguments):
        result = self.run(*arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def read_listed_nodes(self):
        return {node["name"]: node for node in json.loads(self.manifest_file.read_text())["nodes"]}

    def add_node(self, role, *flags):
        result = run_command(
            [BINARY, "cluster", "add", role, f"--cluster={self.directory}", "--", *flags]
        )
        assert result.returncode == 0, result.stderr
        self.manifest["nodes"].append(self.read_listed_nodes()[result.stdout.split()[0]])
        return self.manifest["nodes"][-1]

    def get_node(self, name):
        return next(node for node in self.list_nodes() if node["name"] == name)

    def get_map(self):
        return json.loads(self.check_output("admin", "show-map"))

    def list_reported(self, role, field):
        return [node[field] for node in self.get_status()["nodes"] if node["role"] == role]

    def stop_node(self, node, signal_number=signal.SIGTERM):
        os.kill(node["pid"], signal_number)
        wait_until(lambda: not is_running(node["pid"]))

    def start_node(self, node):
        self.restart_node(node)
        wait_until(lambda: is_answering(node, "/readyz"))

    def wait_for_writes(self, node):
        def read_written_bytes():
            text = fetch_text(node, "/metrics")
            return float(text.partition('{event="group_written_bytes"}')[2].split()[0])

        wait_until(lambda: is_answering(node, "/readyz"))
        initial_bytes = read_written_bytes()
        wait_until(lambda: read_written_bytes() > initial_bytes + (200 << 10))

    @contextlib.contextmanager
    def run_load(self):
        """Uploads without retries until the block ends, then verifies every object."""
        client = create_client(self, retries={"max_attempts": 0})
        bucket, keys, is_stopped = f"load-{uuid.uuid4()}", [], threading.Event()
        client.create_bucket(Bucket=bucket)

        def upload_objects(uploader_index):
            for number in itertools.takewhile(
                lambda _: not is_stopped.wait(0.05), itertools.count()
            ):
                key = f"{uploader_index}/{number}"
                client.put_object(Bucket=bucket, Key=key, Body=generate_body(key))
                keys.append(key)

        def verify_objects():
            for key in keys:
                assert read_object(client, bucket, key) == generate_body(key)

        with ThreadPoolExecutor() as pool:
            uploads = [pool.submit(upload_objects, index) for index in range(4)]
            try:
                wait_until(lambda: len(keys) >= 40 or any(upload.done() for upload in uploads))
                yield verify_objects
            finally:
                is_stopped.set()
                for upload in uploads:
                    upload.result()
        verify_objects()
