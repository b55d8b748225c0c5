import contextlib
import ctypes
import os
import subprocess

import pytest

CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000


def pytest_configure(config):
    config.addinivalue_line("markers", "duration(seconds): the longest tests start first")
    config.addinivalue_line("markers", "saturating: runs after the others, on cores of its own")


def pytest_collection_modifyitems(items):
    def get_duration(item):
        marker = item.get_closest_marker("duration")
        return marker.args[0] if marker else 0

    items.sort(key=get_duration, reverse=True)


def call_libc(name, *arguments):
    """Python 3.11 has neither `os.unshare` nor `os.setns`."""
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name} with {arguments=}: {os.strerror(error_number)}")


@pytest.fixture
def private_namespaces(tmp_path):
    """Gives the test, and the threads and processes that it starts, their own network and mounts.

    The session's `cluster` is unreachable from there. This fixture depends on `tmp_path` so that
    mounts below that directory are gone before pytest removes it.
    """
    with contextlib.ExitStack() as stack:
        # Entering a mount namespace resets the working directory.
        stack.callback(os.chdir, os.getcwd())
        for name, flag in ("net", CLONE_NEWNET), ("mnt", CLONE_NEWNS):
            original = stack.enter_context(open(f"/proc/thread-self/ns/{name}"))
            call_libc("unshare", flag)
            stack.callback(call_libc, "setns", original.fileno(), flag)
        # `setns` fails while a thread that the test started shares the file system attributes.
        stack.callback(call_libc, "unshare", CLONE_FS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield
