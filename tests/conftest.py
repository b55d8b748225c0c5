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
# A host disk can stall for seconds, and a cluster on it then rightly refuses requests. So
# `tmp_path` is in memory, and a test that needs a real file system uses `disk_directory`.
os.environ.setdefault("PYTEST_DEBUG_TEMPROOT", "/dev/shm")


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
def disk_directory():
    """On the host's disk. The test's clients must retry refusals, and assert no duration."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)
