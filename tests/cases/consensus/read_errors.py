"""Makes the reads of an index node's table files fail with EIO, for a limited time."""

import contextlib
import os
import signal

from harness import run

BLOCK_BYTES = 4096
IMAGE_MIB, TAIL_MIB = 1024, 16


def move_tables_to_tail(node):
    """Stops `node`, and moves the blocks of its table files to the end of its ext4 image."""
    node.stop(signal.SIGTERM)
    contents = {path.name: path.read_bytes() for path in node.directory.glob("store/*.sst")}
    run("umount", node.directory)
    block_number, commands = ((IMAGE_MIB - TAIL_MIB) << 20) // BLOCK_BYTES, ""
    with open(node.image, "r+b") as image:
        for name, content in contents.items():
            os.pwrite(image.fileno(), content, block_number * BLOCK_BYTES)
            for index in range(-(-len(content) // BLOCK_BYTES)):
                commands += f"bmap /store/{name} {index} {block_number}\n"
                block_number += 1
    run("debugfs", "-w", "-f", "-", node.image, input=commands)
    run("mount", "-o", "loop", node.image, node.directory)


def reload_device_size(node):
    for device in run("losetup", "-n", "-O", "NAME", "-j", node.image).stdout.split():
        run("losetup", "-c", device)


@contextlib.contextmanager
def fail_table_reads(nodes):
    """Shortens each loop device, and then restores it with every byte."""
    offset, tails = (IMAGE_MIB - TAIL_MIB) << 20, []
    for node in nodes:
        with open(node.image, "r+b") as image:
            tails.append(os.pread(image.fileno(), TAIL_MIB << 20, offset))
            image.truncate(offset)
        reload_device_size(node)
        for path in node.directory.glob("store/*.sst"):
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    try:
        yield
    finally:
        for node, tail in zip(nodes, tails, strict=True):
            with open(node.image, "r+b") as image:
                os.pwrite(image.fileno(), tail, offset)
            reload_device_size(node)
