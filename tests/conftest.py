import os
import uuid

import pytest

from local_cluster import LocalCluster
from s3_clients import create_client

os.environ |= {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "NO_PROXY": "*",
}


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
