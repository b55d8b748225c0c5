"""Shared set-up of the cases in this directory."""

import json
import os
import signal
import sys
import tempfile
import traceback
import urllib.request
from pathlib import Path

from botocore.exceptions import ClientError
from support import Cluster, wait_until
from verdict import report_verdict

os.environ["RUST_BACKTRACE"] = "0"
IS_CONTROL = "--control" in sys.argv
SMALL_CLUSTER = ("--storage-nodes=3", "--gateways=1", "--shards=4")


class LocalCluster(Cluster):
    """A `Cluster` that can be opened again on the same directory."""

    def __enter__(self):
        self.manifest_file.unlink(missing_ok=True)
        try:
            return super().__enter__()
        except BaseException:
            self.__exit__()
            raise

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} failed: {result.stderr[-600:]}")
        return result.stdout

    def run_json(self, *arguments):
        return json.loads(self.run_checked(*arguments))

    def wait_until_healthy(self, timeout_seconds=90):
        wait_until(lambda: self.get_status()["health"] == "healthy", timeout_seconds)

    def restart_node(self, node, *extra_arguments, environment=None):
        self.stop_node(node, signal.SIGTERM)
        node["command"] += extra_arguments
        self.start_node(node, environment)
        wait_until(lambda: is_ready(node))


def is_ready(node):
    try:
        return (
            urllib.request.urlopen(f"http://{node['metrics_address']}/readyz", timeout=2).status
            == 200
        )
    except OSError:
        return False


def read_object(client, bucket, key, **parameters):
    """Returns the body, or the error code."""
    try:
        return client.get_object(Bucket=bucket, Key=key, **parameters)["Body"].read()
    except ClientError as error:
        return error.response["Error"]["Code"]


def find_files_with(directory, needle):
    """Returns the files of the storage and index directories that contain `needle`."""
    paths = []
    for path in Path(directory).glob("[si]*-*/**/*"):
        try:
            if path.is_file() and needle in path.read_bytes():
                paths.append(str(path.relative_to(directory)))
        except FileNotFoundError:
            pass
    return sorted(paths)


def run_case(check):
    """`check(directory)` returns (is_correct, observation). Exits with 0, 1, or 2
    after an exception.
    """
    try:
        with tempfile.TemporaryDirectory() as directory:
            is_correct, observation = check(Path(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    sys.exit(report_verdict(is_correct, observation))
