"""One cluster for each module, or the two sites of the replication tests."""

from contextlib import ExitStack

import pytest
from feed_cluster import FeedCluster
from replicated_bucket import Replication, TwoSites
from site_proxy import SiteProxy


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


@pytest.fixture
def sites(primary, secondary):
    with ExitStack() as stack:
        forward_proxy = stack.enter_context(SiteProxy(secondary.manifest["endpoints"][0]))
        backward_proxy = stack.enter_context(SiteProxy(primary.manifest["endpoints"][0]))
        forward = Replication(primary, secondary, forward_proxy.url).start()
        backward = Replication(secondary, primary, backward_proxy.url, forward.bucket).start()
        sites = TwoSites(forward, forward_proxy, backward, backward_proxy)
        sites.check_convergence()
        yield sites
