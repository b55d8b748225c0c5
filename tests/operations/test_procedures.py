"""Runs the procedures of docs/operations.md that are not the subject of another test file."""

import json
import os
import re
import shutil
import subprocess
import sys
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
from operated_cluster import OperatedCluster
from status_helpers import wait_for_problem, wait_for_status

from cluster_health import wait_until_healthy
from deployment.configured_cluster import ConfiguredCluster, run_command
from local_cluster import BINARY, REPOSITORY, create_certificate, wait_until
from s3_clients import create_client, read_object


@pytest.fixture
def deployment(tmp_path):
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        yield cluster


def test_cluster_is_named_by_flags_or_by_the_environment(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        stopped, running, _ = cluster.list_nodes("index")
        cluster.stop_node(stopped)
        addresses = f"{stopped['rpc_address']},{running['rpc_address']}"
        remote = {"join": addresses, "secret-file": cluster.manifest["secret_file"]}
        for options in {"cluster": str(tmp_path)}, remote:
            flags = [f"--{name}={value}" for name, value in options.items()]
            variables = {
                f"GROUPSTORE_{name.upper().replace('-', '_')}": value
                for name, value in options.items()
            }
            for arguments, environment in (flags, {}), ([], variables):
                command = [BINARY, "status", "--json", *arguments]
                status = json.loads(subprocess.check_output(command, env=os.environ | environment))
                assert len(status["nodes"]) == len(cluster.list_nodes())


def test_added_node_has_its_disks_and_its_rack(tmp_path):
    with OperatedCluster(tmp_path) as cluster, cluster.run_load():
        arguments = "storage", f"--cluster={tmp_path}", "--disks", "2", "--", "--rack=b"
        run_command("cluster", "add", *arguments)
        cluster.wait_for_writes(cluster.read_listed_nodes()["storage-4"])
        assert cluster.list_reported("storage", "rack")[4] == "b"
        assert len(cluster.list_reported("storage", "disks")[4]) == 2


def test_drain_by_id_goes_on_without_its_command_and_a_stopped_gateway_leaves(tmp_path):
    with OperatedCluster(tmp_path, "--gateways=2") as cluster, cluster.run_load():
        node_id = cluster.list_reported("storage", "node_id")[0]
        with subprocess.Popen(
            [BINARY, "admin", "drain", str(node_id), f"--cluster={tmp_path}"]
        ) as command:
            wait_until(lambda: cluster.get_map()["nodes"][str(node_id)]["is_draining"])
            command.kill()
        wait_until(lambda: cluster.list_reported("storage", "state")[0] == "drained")
        assert cluster.list_reported("storage", "stop_risk")[0] is None
        cluster.stop_node(cluster.get_node("gateway-1"))
        assert cluster.list_reported("gateway", "name") == ["gateway-0"]


def test_drain_of_a_node_that_will_not_return_ends_a_suspension_of_repair(tmp_path):
    with OperatedCluster(tmp_path, "--storage-nodes=6") as cluster:
        with cluster.run_load() as verify_objects:
            pass
        gone, *returning = cluster.list_nodes("storage")[:3]
        cluster.kill_nodes([gone, *returning])
        wait_for_problem(cluster, "repair is suspended")
        cluster.check_output("admin", "drain", "--no-wait", gone["name"])
        status = wait_for_problem(cluster, "lost disks under repair")
        assert "repair is suspended" not in str(status["problems"])
        for node in returning:
            cluster.start_node(node)
        cluster.check_output("admin", "remove", gone["name"])
        wait_until_healthy(cluster)
        cluster.check_output("admin", "fsck", "--strict")
        verify_objects()


def test_restart_of_all_nodes_in_the_order_of_an_upgrade(deployment, tmp_path):
    client = create_client(deployment)
    client.create_bucket(Bucket="photos")
    client.put_object(Bucket="photos", Key="old", Body=b"old")
    deployment.run_on_index("admin", "backup", tmp_path / "backup", flag="--join")
    for name in deployment.processes:
        run_command("check-config", name.partition("-")[0], tmp_path / f"{name}.toml")
    stop_order = [("gateway-0",), deployment.STORAGE_NAMES, deployment.INDEX_NAMES]
    for names in stop_order:
        for name in names:
            deployment.processes[name].terminate()
        assert [deployment.processes[name].wait() for name in names] == [0] * len(names)
    for names in reversed(stop_order):
        deployment.start_nodes(*names)
    assert read_object(client, "photos", "old") == b"old"
    client.put_object(Bucket="photos", Key="new", Body=b"new")
    wait_for_status(deployment, lambda status: status["tolerated_storage_failures"] == 2)


def test_prometheus_discovers_every_node_and_raises_an_alert(deployment, tmp_path):
    certificate_file, key_file = create_certificate(tmp_path)
    deployment.kill_nodes("gateway-0")
    deployment.start_nodes(
        "gateway-0",
        metrics_address=deployment.get_named_address("gateway-0", "metrics"),
        status_certificate_file=str(certificate_file),
        status_key_file=str(key_file),
    )
    password = run_command(
        "cluster", "show-status-password", "--secret-file", deployment.secret_file
    )
    (tmp_path / "password").write_text(password)
    document = (REPOSITORY / "docs/operations.md").read_text()
    configuration = re.search(r"```yaml\n(.*?)```", document, re.DOTALL)[1]
    for example, value in {
        "index-1.example:7100": deployment.get_address("gateway-0", "metrics"),
        "/etc/prometheus/groupstore-password": tmp_path / "password",
        "/etc/prometheus/groupstore-alerts.yml": REPOSITORY / "monitoring/alerts.yml",
    }.items():
        assert example in configuration
        configuration = configuration.replace(example, str(value))
    configuration += "global: { scrape_interval: 1s, evaluation_interval: 1s }\n"
    (tmp_path / "prometheus.yml").write_text(configuration)

    address = deployment.get_address("prometheus")
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    process = subprocess.Popen(
        [shutil.which("prometheus", path=search_path), f"--web.listen-address={address}"]
        + ["--config.file=prometheus.yml", "--storage.tsdb.path=samples"],
        cwd=tmp_path,
        env=os.environ | {"SSL_CERT_FILE": str(certificate_file)},
    )
    deployment.enter_context(process)
    deployment.callback(process.kill)

    def fetch_data(path):
        assert process.poll() is None
        with urllib.request.urlopen(f"http://{address}/api/v1/{path}", timeout=30) as response:
            return json.load(response)["data"]

    def list_scraped_nodes():
        targets = fetch_data("targets")["activeTargets"]
        return {target["labels"]["node"] for target in targets if target["health"] == "up"}

    def list_alerts():
        return {alert["labels"]["alertname"] for alert in fetch_data("alerts")["alerts"]}

    def is_ready():
        assert process.poll() is None
        try:
            return fetch_data("query?query=1")
        except OSError:
            return False

    wait_until(is_ready)
    wait_until(lambda: list_scraped_nodes() == set(deployment.processes))
    wait_until(lambda: "GroupstoreUnavailable" not in list_alerts())
    # Uploads need all three storage nodes.
    deployment.kill_nodes("storage-0")
    wait_until(lambda: {"GroupstoreUnavailable", "GroupstoreNodeDown"} <= list_alerts())
    (group,) = fetch_data("rules")["groups"]
    assert {rule["health"] for rule in group["rules"]} == {"ok"}
    dashboard = (REPOSITORY / "monitoring/grafana-dashboard.json").read_text()
    expressions = re.findall(r'"expr": ("(?:[^"\\]|\\.)*")', dashboard)
    assert len(expressions) > 10
    for expression in map(json.loads, expressions):
        query = urllib.parse.quote(expression.replace("$__rate_interval", "1m"))
        assert fetch_data(f"query?query={query}")["resultType"] == "vector"
