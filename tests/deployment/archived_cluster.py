"""Destroys and restores a cluster's index, and records its clients' writes."""

import contextlib
import random
import re
import shutil
import time
from dataclasses import dataclass

from botocore.exceptions import BotoCoreError, ClientError
from configured_cluster import ConfiguredCluster, run_command

from local_cluster import wait_until
from s3_clients import create_client, read_object

BUCKET = "photos"
MAX_LOSS_SECONDS = 5


class ArchivedCluster(ConfiguredCluster):
    def run_admin(self, *arguments):
        return self.run_on_index("admin", *arguments, flag="--join")

    def create_bucket(self):
        self.create_cluster()
        self.client = create_client(self)
        self.client.create_bucket(Bucket=BUCKET)

    def put_objects(self, prefix, bucket=BUCKET):
        bodies = {f"{prefix}-{index}": f"{prefix} {index}".encode() for index in range(40)}
        for key, body in bodies.items():
            self.client.put_object(Bucket=bucket, Key=key, Body=body)
        return bodies

    def wait_for_archive(self):
        started_at = time.monotonic()

        def is_archived():
            # The reported lag can be one poll interval old.
            elapsed_ms = (time.monotonic() - started_at - 1) * 1000
            return elapsed_ms > self.get_status()["archive_lag_ms"]

        wait_until(is_archived)

    def add_index_node(self):
        """Returns each group's voters, once replicas have moved to the fourth node."""

        def is_balanced():
            groups = self.get_status()["groups"]
            is_stable = all(len(group["voters"]) == 3 and not group["learners"] for group in groups)
            return is_stable and sum("index-3" in group["voters"] for group in groups) >= 3

        self.start_nodes("index-3")
        wait_until(is_balanced)
        return {group["name"]: set(group["voters"]) for group in self.get_status()["groups"]}

    def list_archive_files(self, pattern="*"):
        return sorted(self.directory.glob(f"storage-*/index-{pattern}archive"))

    def destroy_index(self):
        """Leaves empty index nodes, and the storage nodes, which wait for the restore."""
        self.remove_index()
        self.start_waiting_storage_nodes()

    def remove_index(self):
        """Leaves only empty index nodes running."""
        self.storage_names = [name for name in self.processes if name.startswith("storage")]
        self.kill_nodes(*self.processes)
        for name in self.INDEX_NAMES:
            shutil.rmtree(self.directory / name)
        run_command("admin", "prepare-restore", "--secret-file", self.secret_file)
        self.start_nodes(*self.INDEX_NAMES)

    def rotate_keys_and_reclaim(self, duration_seconds):
        started_at = time.monotonic()
        while time.monotonic() < started_at + duration_seconds:
            self.run_admin("rotate-data-key")
            self.run_admin("encrypt-objects", "--rekey", "--no-backup")
            self.run_admin("reclaim")

    def start_waiting_storage_nodes(self):
        self.spawn_nodes(*self.storage_names)
        for name in self.storage_names:
            wait_until(lambda name=name: "waiting for a restore" in self.read_log(name))
            # Applying the journal would undo a test's later changes to the files.
            wait_until(lambda name=name: not any((self.directory / name).glob("journal-*")))

    def replace_archive_files(self, pattern, old_files):
        self.kill_nodes(*self.storage_names)
        for path in self.list_archive_files(pattern):
            path.unlink()
        for path, contents in old_files.items():
            path.write_bytes(contents)
        self.start_waiting_storage_nodes()

    def run_restore(self, *arguments, expected_status=0):
        addresses = ",".join(map(self.get_address, self.storage_names))
        command = "admin", "restore", "--storage-nodes", addresses, *arguments
        return self.run_on_index(*command, expected_status=expected_status)

    def restore_index(self, *arguments):
        self.restore_output = self.run_restore("--accept-data-loss", *arguments)
        wait_until(lambda: all(map(self.is_serving, self.storage_names)))
        self.start_nodes("gateway-0")
        self.run_admin("fsck")

    def list_lost_keys(self):
        """Runs the command that the restore has printed."""
        arguments = re.search("list-lost-writes[^`]*", self.restore_output)[0].split()
        return set(re.findall(f'bucket={BUCKET} key="(.*)"', self.run_admin(*arguments)))


@dataclass
class Write:
    # `None` deletes the key.
    body: bytes | None
    acknowledged_at: float | None = None


def run_client(client, histories, stop_event):
    """Sends one request at a time, so each key's history is in order."""
    while not stop_event.is_set():
        # Some keys stay unchanged for longer than a restore may lose.
        key = random.choices(list(histories), [1 / rank for rank in range(1, len(histories) + 1)])[
            0
        ]
        write = Write(random.choice([None, random.randbytes(900), random.randbytes(90_000)]))
        histories[key].append(write)
        with contextlib.suppress(BotoCoreError, ClientError):
            if write.body is None:
                client.delete_object(Bucket=BUCKET, Key=key)
            else:
                client.put_object(Bucket=BUCKET, Key=key, Body=write.body)
            write.acknowledged_at = time.monotonic()
        time.sleep(0.02)


def list_allowed_bodies(history, recovery_point):
    """The last write that was acknowledged before `recovery_point`, and all later ones."""
    first_index = max(
        index
        for index, write in enumerate(history)
        if write.acknowledged_at is not None and write.acknowledged_at < recovery_point
    )
    return [write.body for write in history[first_index:]]


def read_bodies(client):
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET)
    return {key: read_object(client, BUCKET, key) for key in pages.search("Contents[].Key") if key}


def invert_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        (byte,) = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))
