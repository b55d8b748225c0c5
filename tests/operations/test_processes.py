import json
import os
import signal
import subprocess
from pathlib import Path

from operated_cluster import OperatedCluster, run_command

from local_cluster import BINARY, LocalCluster, is_running
from s3_clients import create_client, read_object


def test_rolling_restart_fails_no_put(tmp_path):
    with OperatedCluster(tmp_path, "--gateways=2") as cluster:
        # As behind a load balancer, the load uses the gateway that is not restarting.
        first_gateway, *others = cluster.list_nodes("gateway")
        for nodes in (
            others + cluster.list_nodes("index") + cluster.list_nodes("storage"),
            [first_gateway],
        ):
            with cluster.run_load():
                for node in nodes:
                    cluster.stop_node(node)
                    assert "shutting down" in Path(node["log_file"]).read_text()
                    cluster.start_node(node)
            cluster.manifest["endpoints"].reverse()
        assert [disk["state"] for disk in cluster.get_map()["disks"].values()] == ["active"] * 4


def test_launcher_reopens_added_nodes_on_other_ports(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        failure = run_command(
            [BINARY, "cluster", "add", "storage", f"--cluster={tmp_path}", "--", "--unknown"]
        )
        assert "storage-4 ended with" in failure.stderr
        for role in "storage", "index", "gateway":
            cluster.add_node(role)
        create_client(cluster).create_bucket(Bucket="photos")
        create_client(cluster).put_object(Bucket="photos", Key="a", Body=b"first")
        cluster.kill_nodes([cluster.get_node("storage-0")])
        cluster.launcher.send_signal(signal.SIGINT)
        assert cluster.launcher.wait() == 0
        assert not any(is_running(node["pid"]) for node in cluster.list_nodes())

    command = [BINARY, "cluster", "up", f"--data-dir={tmp_path}"]
    assert "start at least as many" in run_command([*command, "--storage-nodes=4"]).stderr
    with LocalCluster(tmp_path) as reopened:
        assert "another process" in run_command(command).stderr
        assert reopened.manifest_file.stat().st_mode & 0o777 == 0o600
        assert {node["name"] for node in reopened.list_nodes()} == {
            node["name"] for node in cluster.list_nodes()
        }
        assert read_object(create_client(reopened, gateway_index=1), "photos", "a") == b"first"


def test_launcher_applies_wrappers_and_role_flags(tmp_path):
    arguments = "--storage-wrapper=env 'LABEL=node {name}'", "--storage-args=--log-format json"
    with OperatedCluster(tmp_path, *arguments) as cluster:
        node = cluster.get_node("storage-2")
        assert b"LABEL=node storage-2" in Path(f"/proc/{node['pid']}/environ").read_bytes().split(
            b"\0"
        )
    records = [json.loads(line) for line in Path(node["log_file"]).read_text().splitlines()]
    assert [record["name"] for record in records if record["message"] == "serving"] == ["storage-2"]


def test_nodes_refuse_directories_that_are_not_theirs(tmp_path):
    def get_error(node, directory, *flags):
        command = [word for word in node["command"] if not word.startswith("--data-dir")]
        result = run_command([*command, f"--data-dir={directory}", *flags])
        assert result.returncode == 1 and str(directory) in result.stderr
        return result.stderr

    other_secret = f"--secret-file={tmp_path / 'other.json'}"
    subprocess.run([BINARY, "cluster", "create-secret", other_secret], check=True)
    with OperatedCluster(tmp_path / "cluster") as cluster:
        storage, index = cluster.get_node("storage-0"), cluster.get_node("index-0")
        cluster.kill_nodes([storage, index])
        assert "role=index" in get_error(storage, index["data_directory"])
        assert "not empty" in get_error(storage, tmp_path)
        for node in storage, index:
            directory = Path(node["data_directory"])
            names = sorted(os.listdir(directory))
            assert "another process" in get_error(
                node, cluster.list_nodes(node["role"])[1]["data_directory"]
            )
            assert "another cluster" in get_error(node, directory, other_secret)
            assert sorted(os.listdir(directory)) == names
