"""Extracts a cluster directory from an archive in tests/fixtures."""

import contextlib
import fcntl
import subprocess
from pathlib import Path


@contextlib.contextmanager
def extract_cluster(archive_name, directory):
    """Excludes other workers meanwhile, because only one copy of a cluster can run."""
    archive = Path(__file__).with_name("fixtures") / archive_name
    with archive.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        subprocess.run(["tar", "-xf", archive, "-C", directory], check=True)
        yield directory / "cluster"
