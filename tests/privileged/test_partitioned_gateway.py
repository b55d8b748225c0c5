"""A gateway that is cut off from index nodes accepts no revoked key."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, run_key_command, send_unsigned_request

GATEWAY_GROUP_ID = 54321
OBJECT_KEYS = [f"photo-{index}" for index in range(24)]


def collect_statuses(client, method="GET"):
    """The keys are in shards with different leaders."""

    def get_status(key):
        parameters = {"Bucket": "photos", "Key": key}
        url = client.generate_presigned_url(f"{method.lower()}_object", parameters)
        return send_unsigned_request(method, url).status

    with ThreadPoolExecutor(len(OBJECT_KEYS)) as pool:
        return set(pool.map(get_status, OBJECT_KEYS))


def is_ready(node):
    url = f"http://{node['metrics_address']}/readyz"
    try:
        return send_unsigned_request("GET", url).status == 200
    except urllib3.exceptions.HTTPError:
        return False


def drop_gateway_packets(nodes):
    ports = ", ".join(node["rpc_address"].rpartition(":")[2] for node in nodes)
    rule = f"meta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop"
    chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
    subprocess.run(["nft", f"table inet partition {{ {chain}; }}"], check=True)


@pytest.mark.duration(25)
@pytest.mark.parametrize("cut_node_count", [1, 2])
def test_revoked_key_is_refused(private_namespaces, tmp_path, cut_node_count):
    with LocalCluster(tmp_path, "--gateways=1", "--shards=8") as cluster:
        (gateway,) = cluster.list_nodes("gateway")
        cluster.kill_nodes([gateway])
        group_option = f"--regid={GATEWAY_GROUP_ID}"
        gateway["command"] = ["setpriv", group_option, "--keep-groups", *gateway["command"]]
        cluster.restart_node(gateway)
        wait_until(lambda: is_ready(gateway))
        owner = create_client(cluster)
        owner.create_bucket(Bucket="photos")
        for object_key in OBJECT_KEYS:
            owner.put_object(Bucket="photos", Key=object_key)
        key = run_key_command(cluster, "create-key", "leaked", "--read=photos", "--write=photos")
        leaked = create_client(cluster, key=key)
        wait_until(lambda: collect_statuses(leaked) == {200})
        wait_until(lambda: len({group["leader"] for group in cluster.get_status()["groups"]}) > 2)
        leader = cluster.get_status()["groups"][0]["leader"]
        nodes = sorted(cluster.list_nodes("index"), key=lambda node: node["name"] != leader)
        drop_gateway_packets(nodes[:cut_node_count])
        run_key_command(cluster, "revoke-key", key["access_key"])
        for method in "GET", "PUT", "DELETE":
            assert collect_statuses(leaked, method) <= {403, 503}
        if cut_node_count == 1:
            wait_until(lambda: 200 in collect_statuses(owner) and is_ready(gateway))
        else:
            wait_until(lambda: not is_ready(gateway), timeout_seconds=20)
        subprocess.run(["nft", "delete table inet partition"], check=True)
        wait_until(lambda: collect_statuses(owner) == {200} and is_ready(gateway))
        assert collect_statuses(leaked) <= {403, 503}
