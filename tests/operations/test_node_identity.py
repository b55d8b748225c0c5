"""A node ID belongs to one process, whichever directories are copied, moved or damaged."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from operated_cluster import OperatedCluster, is_answering, run_command

from cluster_health import wait_until_healthy
from local_cluster import BINARY, is_running, reserve_base_port, wait_until
from s3_clients import create_client, read_object

REFUSAL = "is already running at"


def change_addresses(cluster, node):
    """Returns the description of `node` with other ports."""
    port = reserve_base_port(cluster.cleanup)
    changed = node | {
        "rpc_address": f"127.0.0.1:{port}",
        "metrics_address": f"127.0.0.1:{port + 1}",
    }
    for field in "rpc_address", "metrics_address":
        changed = replace_flag(changed, field.replace("_", "-"), changed[field])
    return changed


def replace_flag(node, flag, value):
    command = [word for word in node["command"] if not word.startswith(f"--{flag}=")]
    return node | {"command": [*command, f"--{flag}={value}"]}


def copy_node(cluster, node):
    directory = cluster.directory / "copy"
    cluster.stop_node(node)
    shutil.copytree(node["data_directory"], directory)
    cluster.start_node(node)
    return replace_flag(change_addresses(cluster, node), "data-dir", directory)


def assert_refused(command):
    result = run_command(["timeout", "20", *command])
    assert (result.returncode, REFUSAL in result.stderr) == (1, True), result.stderr


def test_copy_of_a_running_cluster_does_not_start(tmp_path):
    with OperatedCluster(tmp_path / "original") as cluster:
        directories = [Path(node["data_directory"]) for node in cluster.list_nodes("index")]
        wait_until(lambda: all((path / "index-addresses").exists() for path in directories))
        nodes = [*cluster.list_nodes("storage"), *cluster.list_nodes("index")]
        cluster.kill_nodes(nodes)
        copy = shutil.copytree(cluster.directory, tmp_path / "copy")
        for node in nodes:
            cluster.restart_node(node)
        wait_until(lambda: all(is_answering(node, "/readyz") for node in nodes))
        base_port = reserve_base_port(cluster.cleanup)
        command = [BINARY, "cluster", "up", f"--data-dir={copy}", f"--base-port={base_port}"]
        result = run_command(["timeout", "20", *command])
        assert result.returncode == 1, result.stderr
        assert "is already running from a copy" in result.stderr


@pytest.mark.parametrize("role", ["index", "storage"])
def test_copy_of_a_running_node_does_not_start(tmp_path, role):
    with OperatedCluster(tmp_path) as cluster:
        assert_refused(copy_node(cluster, cluster.list_nodes(role)[0])["command"])


@pytest.mark.parametrize("role", ["index", "storage"])
def test_node_exits_if_its_copy_started_while_it_was_unreachable(tmp_path, role):
    with OperatedCluster(tmp_path) as cluster:
        original = cluster.list_nodes(role)[0]
        copy = copy_node(cluster, original)
        os.kill(original["pid"], signal.SIGSTOP)
        cluster.start_node(copy)
        os.kill(original["pid"], signal.SIGCONT)
        wait_until(lambda: not is_running(original["pid"]), 30)
        assert REFUSAL in Path(original["log_file"]).read_text()
        assert is_running(copy["pid"])


def test_moved_disk_does_not_take_the_id_of_its_former_node(tmp_path):
    with OperatedCluster(tmp_path, "--disks-per-node=2") as cluster:
        node = cluster.list_nodes("storage")[0]
        source, target = (
            replace_flag(node, "data-dir", f"{node['data_directory']}/disk-{index}")
            for index in range(2)
        )
        cluster.stop_node(node)
        cluster.start_node(source)
        assert_refused(change_addresses(cluster, target)["command"])
        assert is_running(source["pid"])
        descriptors = [entry["descriptor"] for entry in cluster.get_map()["nodes"].values()]
        addresses = {descriptor["name"]: descriptor["address"] for descriptor in descriptors}
        assert addresses[node["name"]] == node["rpc_address"]
        with cluster.run_load():
            cluster.wait_for_writes(source)


@pytest.mark.parametrize("moved_count", [2, 3])
def test_index_nodes_return_at_new_addresses(tmp_path, moved_count):
    with OperatedCluster(tmp_path) as cluster:
        nodes = cluster.list_nodes("index")
        cluster.kill_nodes(nodes[:moved_count])
        moved = [change_addresses(cluster, node) for node in nodes[:moved_count]]
        seed = (moved + nodes[moved_count:])[-1]["rpc_address"]
        for node in moved:
            cluster.restart_node(replace_flag(node, "join", seed))
        wait_until(lambda: all(is_answering(node, "/readyz") for node in moved), 30)
        addresses = ",".join(node["rpc_address"] for node in moved + nodes[moved_count:])

        def has_every_leader():
            secret_flag = f"--secret-file={cluster.manifest['secret_file']}"
            result = run_command([BINARY, "status", "--json", f"--join={addresses}", secret_flag])
            groups = json.loads(result.stdout or "{}").get("groups")
            return groups and all(group["leader"] is not None for group in groups)

        wait_until(has_every_leader, 30)


def test_storage_node_runs_without_a_disk_whose_identity_is_corrupt(tmp_path):
    with OperatedCluster(tmp_path, "--disks-per-node=2") as cluster:
        node = cluster.list_nodes("storage")[0]
        cluster.stop_node(node)
        Path(node["data_directory"], "disk-1/identity").write_bytes(b"corrupt")
        cluster.restart_node(node)
        wait_until(lambda: "runs without this disk" in str(cluster.get_status()["problems"]), 30)


@pytest.mark.parametrize(
    ("path", "content"), [("identity", b"corrupt"), ("store/CURRENT", b"MANIFEST-999999\n")]
)
def test_index_node_that_cannot_open_its_files_is_rebuilt(tmp_path, path, content):
    with OperatedCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="old", Body=b"old")
        damaged, other, _ = cluster.list_nodes("index")
        cluster.stop_node(damaged)
        Path(damaged["data_directory"], path).write_bytes(content)
        cluster.restart_node(damaged)
        wait_until(lambda: is_answering(damaged, "/readyz"), 30)
        wait_until_healthy(cluster)
        cluster.kill_nodes([other])
        assert read_object(client, "photos", "old") == b"old"


def test_copied_index_node_that_joins_only_its_copies_does_not_start(tmp_path):
    """Only the copy's `index-addresses` names the original nodes, and no launcher runs."""
    with OperatedCluster(tmp_path / "original") as cluster:
        nodes = cluster.list_nodes("index")
        directories = [Path(node["data_directory"]) for node in nodes]
        wait_until(lambda: all((path / "index-addresses").exists() for path in directories))
        cluster.kill_nodes(nodes)
        copies = [shutil.copytree(path, tmp_path / path.name) for path in directories]
        for node in nodes:
            cluster.restart_node(node)
        wait_until(lambda: all(is_answering(node, "/readyz") for node in nodes))
        moved = [change_addresses(cluster, node) for node in nodes]
        join = ",".join(node["rpc_address"] for node in moved)
        for node, directory in zip(moved, copies, strict=True):
            copy = replace_flag(replace_flag(node, "data-dir", directory), "join", join)
            assert_refused(copy["command"])
