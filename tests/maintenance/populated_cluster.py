"""A local cluster that holds replicated, erasure-coded and large objects."""

import contextlib
import json
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BINARY, LocalCluster
from s3_clients import create_client, read_object

BUCKET = "photos"
# Replicated, erasure-coded, and several chunks.
SIZES = [3000, 200 << 10] * 20 + [9 << 20]


class PopulatedCluster(LocalCluster):
    def __init__(
        self,
        directory,
        storage_node_count,
        storage_arguments="",
        repair_delay="1h",
        download_grace="0s",
    ):
        super().__init__(
            directory,
            f"--storage-nodes={storage_node_count}",
            "--gateways=1",
            "--shards=4",
            f"--index-args=--down-timeout=2s --repair-delay={repair_delay}",
            f"--storage-args=--group-size=1MiB {storage_arguments}",
            f"--gateway-args=--download-grace={download_grace}",
        )

    def __enter__(self):
        super().__enter__()
        self.client = create_client(self)
        self.bodies = {}
        self.client.create_bucket(Bucket=BUCKET)
        self.put_objects("first")
        return self

    def put_objects(self, prefix):
        def put_object(index, size):
            key = f"{prefix}/{index}"
            self.bodies[key] = random.Random(key).randbytes(size)
            self.client.put_object(Bucket=BUCKET, Key=key, Body=self.bodies[key])

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put_object, range(len(SIZES)), SIZES))

    def verify_objects(self):
        for key, body in self.bodies.items():
            assert read_object(self.client, BUCKET, key) == body, key

    def run_admin(self, *arguments):
        return super().run_admin(*arguments, f"--cluster={self.directory}")

    def check_admin(self, *arguments):
        result = self.run_admin(*arguments)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def read_status(self, *flags):
        command = [BINARY, "status", f"--cluster={self.directory}", *flags]
        return subprocess.check_output(command, text=True)

    def run_fsck(self):
        return json.loads(self.run_admin("fsck", "--check-only", "--read-data", "--json").stdout)

    def is_fully_redundant(self):
        return self.run_admin("fsck", "--check-only", "--read-data", "--strict").returncode == 0

    def remove_unreferenced_records(self):
        """Hedged and retried PUTs leave copies whose corruption nothing would report."""
        self.check_admin("reclaim")

    def restart_storage_nodes(self, *added_arguments):
        nodes = self.list_nodes("storage")
        self.kill_nodes(nodes)
        for node in nodes:
            node["command"] += added_arguments
            self.restart_node(node)

    def find_on_disk(self, key):
        """Returns the path and offset of `key` in each group file with a record of the object."""
        matches = []
        for path in self.directory.rglob("*.group"):
            with contextlib.suppress(FileNotFoundError, ValueError):
                # A record's head has the key after its length. The payload is encrypted.
                matches.append((path, path.read_bytes().index(bytes([len(key)]) + key.encode())))
        return matches

    def read_record_patterns(self, key):
        """Returns the key as heads store it, and 32 ciphertext bytes of each of its records."""
        head_pattern, patterns = bytes([len(key)]) + key.encode(), []
        for path in self.directory.rglob("*.group"):
            with contextlib.suppress(FileNotFoundError):
                contents = path.read_bytes()
                for match in re.finditer(re.escape(head_pattern), contents):
                    # The rest of a head is shorter than 256 bytes.
                    patterns.append(contents[match.end() + 256 :][:32])
        assert len(patterns) >= 3 and all(len(set(pattern)) > 16 for pattern in patterns)
        return [head_pattern, *patterns]

    def is_on_storage_disk(self, pattern):
        for node in self.list_nodes("storage"):
            for path in Path(node["data_directory"]).iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if pattern in path.read_bytes():
                        return True
        return False

    def corrupt_fragments(self, key, copy_count=1, is_head=False):
        """Starts with the first data fragment, which a GET reads."""

        def read_fragment_index(match):
            # It follows the key, a blob ID of 16 bytes and the chunk index.
            return match[0].read_bytes()[match[1] + 1 + len(key) + 17]

        for path, offset in sorted(self.find_on_disk(key), key=read_fragment_index)[:copy_count]:
            with path.open("r+b") as file:
                file.seek(offset + (len(key) + 2 if is_head else 1000))
                file.write(b"corrupt")
