"""A small cluster, with the commands that manage targets and show their lag."""

import json
import os
import signal
import subprocess
import uuid
from contextlib import contextmanager

from local_cluster import BINARY, LocalCluster, wait_until
from s3_clients import create_client

COMMAND_TIMEOUT_SECONDS = 180


class FeedCluster(LocalCluster):
    def __init__(self, directory, *arguments):
        defaults = ["--storage-nodes=4", "--gateways=2", "--shards=4"]
        super().__init__(directory, *defaults, "--index-args=--down-timeout=2s", *arguments)

    def create_client(self, gateway_index=0):
        """Its retries outlast a failover."""
        retries = {"mode": "standard", "max_attempts": 20}
        return create_client(self, gateway_index, retries=retries)

    def create_bucket(self, name=None):
        name = name or f"test-{uuid.uuid4()}"
        self.create_client().create_bucket(Bucket=name)
        return name

    def create_command(self, *arguments):
        return [BINARY, *arguments, f"--cluster={self.directory}"]

    def run(self, *arguments):
        return subprocess.run(
            self.create_command(*arguments),
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            check=False,
        )

    def read_json(self, *arguments):
        result = self.run(*arguments)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def read_error(self, *arguments):
        result = self.run(*arguments)
        assert result.returncode != 0, result.stdout
        return result.stderr

    def wait_for_feed(self, bucket, condition):
        """Returns the first status of the bucket's only subscription that meets `condition`."""
        matches = []

        def find_match():
            # The command fails if no index node answers within its own timeout.
            result = self.run("status", "--json")
            feeds = json.loads(result.stdout)["feeds"] if result.returncode == 0 else []
            matches.extend(feed for feed in feeds if feed["bucket"] == bucket and condition(feed))
            return matches

        wait_until(find_match)
        return matches[0]

    def wait_until_caught_up(self, bucket):
        return self.wait_for_feed(bucket, lambda feed: feed["is_caught_up"])

    @contextmanager
    def pause_node(self, node):
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(node["pid"], signal.SIGCONT)
