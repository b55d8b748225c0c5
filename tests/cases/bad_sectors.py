"""A loop disk with unreadable sectors. As on a real disk, a write makes such a sector readable.

The loop device's backing file is a FUSE file that a child process serves from memory.
"""

import ctypes
import errno
import mmap
import os
import re
import signal
import struct
import subprocess
from pathlib import Path

BLOCK_LENGTH = 4096
FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 2, 3, 14, 15, 16, 18, 20, 25, 26
INTERRUPT = 36


def serve_requests(device, data, bad_blocks):
    while True:
        request = os.read(device, 1 << 21)
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        error, reply = 0, b""
        if opcode in (READ, WRITE):
            offset, length = struct.unpack_from("<QI", request, 48)
            blocks = slice(offset // BLOCK_LENGTH, -(-(offset + length) // BLOCK_LENGTH))
            if opcode == WRITE:
                data[offset : offset + length] = request[80 : 80 + length]
                bad_blocks[blocks] = bytes(blocks.stop - blocks.start)
                reply = struct.pack("<II", length, 0)
            elif any(bad_blocks[blocks]):
                error = errno.EIO
            else:
                reply = data[offset : offset + length]
        elif opcode == INIT:
            reply = struct.pack("<4I2HI", 7, 22, 0, 1 << 5, 16, 12, 1 << 17)
        elif opcode == GETATTR:
            reply = struct.pack("<Q8xQQ44xII20x", 3600, 1, len(data), 0o100600, 1)
        elif opcode == OPEN:
            reply = struct.pack("<QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode in (FORGET, INTERRUPT):
            continue
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error = errno.ENOSYS
        os.write(device, struct.pack("<IiQ", 16 + len(reply), -error, request_id) + reply)


def run_program(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


class BadSectorDisk:
    """Create it before any thread or node, because it forks."""

    def __init__(self, image, mount_point, size_mib=400, file_system="ext4"):
        self.image, self.mount_point = Path(image), Path(mount_point)
        self.bad_blocks = mmap.mmap(-1, (size_mib << 20) // BLOCK_LENGTH)
        self.image.touch()
        self.mount_point.mkdir(parents=True, exist_ok=True)
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
        assert ctypes.CDLL(None).mount(b"image", bytes(self.image), b"fuse", 0, options) == 0
        self.server_pid = os.fork()
        if self.server_pid == 0:
            try:
                serve_requests(device, mmap.mmap(-1, size_mib << 20), self.bad_blocks)
            finally:
                os._exit(0)
        os.close(device)
        options = ["-E", "nodiscard", "-b", "4096"] if file_system == "ext4" else ["-K"]
        run_program(f"mkfs.{file_system}", "-q", *options, self.image)
        self.mount()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", self.mount_point], check=False)
        subprocess.run(["umount", "--lazy", self.image], check=False)
        os.kill(self.server_pid, signal.SIGKILL)

    def mount(self):
        run_program("mount", "-o", "loop", self.image, self.mount_point)

    def unmount(self):
        run_program("umount", self.mount_point)

    def list_blocks(self, path):
        listing = run_program("filefrag", "-s", "-e", f"-b{BLOCK_LENGTH}", path)
        extents = re.findall(r"\d+\.\. *\d+: +(\d+)\.\. *(\d+):", listing)
        return [block for start, end in extents for block in range(int(start), int(end) + 1)]

    def damage_file(self, path, fraction=0.0):
        """Makes the block at `fraction` of the file unreadable, and drops the file's cache."""
        blocks = self.list_blocks(path)
        self.bad_blocks[blocks[int(fraction * len(blocks))]] = 1
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
