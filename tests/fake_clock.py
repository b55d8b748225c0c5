"""Runs a node with an offset clock."""

from pathlib import Path


def prefix_with_clock(command, offset):
    """`offset` is in the syntax of libfaketime, such as `-60d`.

    A killed process leaves a semaphore in /dev/shm that is named after its ID. The `faketime`
    wrapper fails when it gets that ID, and the library does not.
    """
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    variables = [f"LD_PRELOAD={library}", f"FAKETIME={offset}"]
    return ["env", *variables, "DONT_FAKE_MONOTONIC=1", *command]
