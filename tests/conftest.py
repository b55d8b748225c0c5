import os
import tempfile
import uuid
from pathlib import Path

import pytest

from local_cluster import LocalCluster
from s3_clients import create_client

os.environ |= {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "NO_PROXY": "*",
}
# `tmp_path` must be on a disk: tmpfs has neither direct I/O nor a sync. Many systems have /tmp in
# memory, but /var/tmp is persistent.
os.environ.setdefault("PYTEST_DEBUG_TEMPROOT", "/var/tmp")


def pytest_sessionstart(session):
    """Writes back the build's dirty pages, which would otherwise delay some test's syncs."""
    is_parallel_worker = hasattr(session.config, "workerinput")
    if not is_parallel_worker:
        os.sync()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Shared by the tests that inject no fault."""
    with LocalCluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture(scope="session")
def writer(cluster):
    return create_client(cluster, gateway_index=0)


@pytest.fixture(scope="session")
def reader(cluster):
    return create_client(cluster, gateway_index=1)


@pytest.fixture
def bucket(writer):
    name = f"test-{uuid.uuid4()}"
    writer.create_bucket(Bucket=name)
    return name


@pytest.fixture
def memory_directory():
    """For tests that compare disks, whose latency must not depend on the host's other I/O."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.fixture
def disk_directory():
    """On the host's disk, even if `PYTEST_DEBUG_TEMPROOT` is elsewhere."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)
