"""Off loopback, only a scrape with the status password shows names."""

import base64
import re
import ssl
from http.client import HTTPConnection, HTTPSConnection

from configured_cluster import ConfiguredCluster, run_command

from local_cluster import wait_until
from s3_clients import create_client

BUCKET = "confidential-photos"


def fetch_metrics(address, password=None):
    connection, headers = HTTPConnection(address, timeout=60), {}
    if password is not None:
        host, port = address.split(":")
        context = ssl.create_default_context(cadata=ssl.get_server_certificate((host, int(port))))
        context.check_hostname = False
        connection = HTTPSConnection(address, timeout=60, context=context)
        credentials = base64.b64encode(f"status:{password}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}"}
    connection.request("GET", "/metrics", headers=headers)
    response = connection.getresponse()
    assert response.status == 200
    return response.read().decode()


def list_bucket_labels(metrics):
    return set(re.findall(r'\bbucket="([^"]+)"', metrics))


def test_scrape_without_the_password_has_the_same_series_under_pseudonyms(tmp_path):
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        addresses = {
            name: cluster.get_named_address(name, "metrics") for name in ("gateway-0", "index-0")
        }
        for name, address in addresses.items():
            cluster.kill_nodes(name)
            cluster.start_nodes(name, metrics_address=address)
        client = create_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="photo", Body=b"photo")
        command = "cluster", "show-status-password", "--secret-file", cluster.secret_file
        password = run_command(*command).strip()
        wait_until(
            lambda: all(BUCKET in fetch_metrics(item, password) for item in addresses.values())
        )
        pseudonyms = set()
        for address in addresses.values():
            for metrics in fetch_metrics(address), fetch_metrics(address, password[:-1]):
                assert BUCKET not in metrics and cluster.manifest["access_key"] not in metrics
                (pseudonym,) = list_bucket_labels(metrics)
                pseudonyms.add(pseudonym)
        assert len(pseudonyms) == 1
