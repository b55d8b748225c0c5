"""One cluster for each module, or the two sites of the replication tests."""

import pytest
from feed_cluster import FeedCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def client(cluster):
    return cluster.create_client()


@pytest.fixture
def bucket(cluster):
    return cluster.create_bucket()


@pytest.fixture(scope="module")
def primary(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("primary")) as running:
        yield running


@pytest.fixture(scope="module")
def secondary(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("secondary"), "--shards=3") as running:
        yield running
