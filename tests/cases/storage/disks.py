"""Loop-mounted disks, and the common frame of the cases in this directory."""

import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from botocore.exceptions import ClientError
from verdict import report_verdict

os.environ["RUST_BACKTRACE"] = "0"
BUCKET = "photos"
IS_CONTROL = "--control" in sys.argv


def run_program(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True, capture_output=True)


class LoopDisk:
    """A file system in the sparse file `image`, mounted at `mount_point`."""

    def __init__(self, image, mount_point, size_mib=400, file_system="xfs", mkfs_options=()):
        self.image, self.mount_point, self.is_frozen = Path(image), Path(mount_point), False
        self.mount_point.mkdir(parents=True, exist_ok=True)
        with open(image, "wb") as file:
            file.truncate(size_mib << 20)
        run_program(f"mkfs.{file_system}", "-q", *mkfs_options, image)
        self.mount()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.thaw()
        if self.is_mounted():
            self.unmount("--lazy")

    def is_mounted(self):
        mounts = (line.split() for line in Path("/proc/self/mounts").read_text().splitlines())
        return any(
            device.startswith("/dev/loop") and path == str(self.mount_point)
            for device, path, *_ in mounts
        )

    def mount(self):
        run_program("mount", "-o", "loop", self.image, self.mount_point)

    def unmount(self, *options):
        run_program("umount", *options, self.mount_point)

    def shut_down(self):
        """Drops everything that is not synced. Every later I/O fails with EIO."""
        assert self.is_mounted(), f"mount_point={self.mount_point} is no loop mount"
        run_program("xfs_io", "-x", "-c", "shutdown", self.mount_point)

    def fill(self):
        """Takes all free space with a file that is not the node's."""
        assert self.is_mounted(), f"mount_point={self.mount_point} is no loop mount"
        with open(self.mount_point / "other-data", "ab", buffering=0) as file:
            for length in (1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)

    def find_device(self):
        assert self.is_mounted(), f"mount_point={self.mount_point} is no loop mount"
        command = ["findmnt", "--noheadings", "--output=SOURCE", "--mountpoint", self.mount_point]
        return Path(subprocess.check_output(command, text=True).strip())

    def raise_ext4_error(self):
        """Makes the file system read-only, as an error does with errors=remount-ro."""
        device = self.find_device()
        run_program("mount", "-o", "remount,errors=remount-ro", self.mount_point)
        Path(f"/sys/fs/ext4/{device.name}/trigger_fs_error").write_text("test")

    def freeze(self):
        """Blocks every write until `thaw`."""
        assert self.is_mounted(), f"mount_point={self.mount_point} is no loop mount"
        run_program("fsfreeze", "--freeze", self.mount_point)
        self.is_frozen = True

    def thaw(self):
        if self.is_frozen:
            run_program("fsfreeze", "--unfreeze", self.mount_point)
            self.is_frozen = False


def mount_storage_disks(directory, stack, node_count, size_mib=2000, file_system="xfs"):
    """Gives each storage node of the cluster in `directory`/cluster a disk of its own."""
    names = [f"storage-{index}" for index in range(node_count)]
    return [
        stack.enter_context(
            LoopDisk(directory / f"{name}.img", directory / "cluster" / name, size_mib, file_system)
        )
        for name in names
    ]


@contextlib.contextmanager
def mount_tmpfs(mount_point, size_mib):
    Path(mount_point).mkdir(parents=True, exist_ok=True)
    run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mount_point)
    try:
        yield Path(mount_point)
    finally:
        run_program("umount", "--lazy", mount_point)


def create_body(key, size):
    return random.Random(key).randbytes(size)


def put_objects(client, keys, size):
    def put_object(key):
        client.put_object(Bucket=BUCKET, Key=key, Body=create_body(key, size))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put_object, keys))


def count_read_results(client, keys, size):
    """Returns the number of keys for each of "ok", "wrong bytes" and the error codes."""

    def read_object(key):
        try:
            body = client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
        except ClientError as error:
            return error.response["Error"]["Code"]
        return "ok" if body == create_body(key, size) else "wrong bytes"

    with ThreadPoolExecutor(10) as pool:
        results = list(pool.map(read_object, keys))
    return {result: results.count(result) for result in sorted(set(results))}


def create_retrying_client(cluster):
    return cluster.create_client(retries={"total_max_attempts": 6, "mode": "standard"})


def run_fsck(cluster, *options):
    return json.loads(cluster.run_command("admin", "fsck", "--json", *options).stdout)


def get_disk_status(status, node_name, disk_index=0):
    return next(node for node in status["nodes"] if node["name"] == node_name)["disks"][disk_index]


def run_case(check_behaviour, size_mib=4096):
    """`check_behaviour(directory, stack)` returns whether it is right, and what it saw."""
    try:
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory())).resolve()
            stack.enter_context(mount_tmpfs(directory, size_mib))
            is_right, message = check_behaviour(directory, stack)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error!r}", flush=True)
        os._exit(2)
    os._exit(report_verdict(is_right, message))
