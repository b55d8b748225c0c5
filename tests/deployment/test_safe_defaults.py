"""What a node refuses once it is not on loopback."""

import base64
import ssl
import tempfile
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

import pytest
from configured_cluster import ConfiguredCluster, run_command

MAX_STATUS_CONNECTIONS = 256


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with ConfiguredCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.create_cluster()
        yield cluster


def fetch_status_code(address, path, password=None, context=None):
    credentials = base64.b64encode(f"status:{password}".encode()).decode()
    headers = {} if password is None else {"Authorization": f"Basic {credentials}"}
    connection = HTTPConnection(address, timeout=60)
    if context:
        connection = HTTPSConnection(address, timeout=60, context=context)
    connection.request("GET", path, headers=headers)
    return connection.getresponse().status


def test_status_page_needs_the_password_but_health_checks_do_not(cluster):
    address = cluster.get_named_address("gateway-1", "metrics")
    cluster.start_nodes("gateway-1", metrics_address=address)
    output = run_command("cluster", "show-status-password", "--secret-file", cluster.secret_file)
    password = output.strip()
    assert password not in cluster.secret_file.read_text()
    host, port = address.split(":")
    context = ssl.create_default_context(cadata=ssl.get_server_certificate((host, int(port))))
    context.check_hostname = False
    for path in "/", "/status.json", "/targets.json":
        assert fetch_status_code(address, path) == fetch_status_code(address, path, password) == 307
        passwords = None, "", password[:-1], password
        assert [fetch_status_code(address, path, text, context) for text in passwords] == [
            401
        ] * 3 + [200]
    for path in "/metrics", "/livez", "/readyz":
        assert fetch_status_code(address, path) == 200


def test_idle_status_connections_are_bounded_and_block_no_health_check(cluster):
    address = cluster.get_address("storage-0", "metrics")
    connections = [HTTPConnection(address, timeout=20) for _ in range(MAX_STATUS_CONNECTIONS)]
    for connection in connections:
        connection.connect()
    assert fetch_status_code(address, "/readyz") == 200
    assert connections[0].sock.recv(1) == b""


def test_empty_mount_point_is_a_failed_disk_instead_of_a_new_one(cluster, disk_directory):
    def restart_node(**keys):
        cluster.kill_nodes(*cluster.processes.keys() & {"storage-3"})
        address = cluster.get_named_address("storage-3")
        data_directories = [str(path) for path in mount_points]
        cluster.start_nodes("storage-3", rpc_address=address, data_dir=data_directories, **keys)
        (node,) = (node for node in cluster.get_status()["nodes"] if node["name"] == "storage-3")
        return [disk["has_failed"] for disk in node["disks"] if disk["state"] == "active"]

    def unmount_disk(mount_point):
        mount_point.unlink()
        mount_point.mkdir()

    assert disk_directory.stat().st_dev == Path("/").stat().st_dev, "needs the root file system"
    mount_points = disk_directory / "first", disk_directory / "second"
    for path in mount_points:
        path.symlink_to(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    assert restart_node() == [False, False]
    second_disk = mount_points[1].readlink()
    unmount_disk(mount_points[0])
    assert restart_node() == [True, False]

    cluster.kill_nodes("storage-3")
    unmount_disk(mount_points[1])
    configuration_file = cluster.directory / "storage-3.toml"
    output = run_command("storage", "--config", configuration_file, expected_status=1)
    assert str(mount_points[0]) in output and "mount its disk" in output
    assert list(disk_directory.glob("*/*")) == []

    mount_points[1].rmdir()
    mount_points[1].symlink_to(second_disk)
    assert restart_node(allow_root_filesystem=True) == [False, False]
