"""Runs a node with an offset clock."""

from pathlib import Path


def prefix_with_clock(command, offset):
    """`offset` is in the syntax of libfaketime, such as `-60d`.

    Without FAKETIME_DISABLE_SHM, the library and its `faketime` wrapper create files in /dev/shm
    that are named after a process ID and outlive a killed process. A reused ID then fails.
    """
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    variables = [f"LD_PRELOAD={library}", f"FAKETIME={offset}"]
    return ["env", *variables, "DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1", *command]
