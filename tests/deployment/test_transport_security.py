"""HTTPS, mutual TLS and the handling of secrets, on real processes."""

import json
import random
import shutil
import ssl
import subprocess
from http.client import HTTPConnection
from pathlib import Path

import pytest
from configured_cluster import ConfiguredCluster, connect_socket, run_command

from local_cluster import LocalCluster, wait_until
from s3_clients import create_client, expect_error, read_object


def create_certificate(directory, name):
    certificate_file, key_file = directory / f"{name}.pem", directory / f"{name}.key"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run([*command, "-out", certificate_file, "-keyout", key_file], check=True)
    return certificate_file, key_file


def serves_certificate(cluster, certificate_file):
    context = ssl.create_default_context(cafile=certificate_file)
    with connect_socket(cluster.get_address("gateway-0", "s3")) as connection:
        try:
            context.wrap_socket(connection, server_hostname="127.0.0.1").close()
        except ssl.SSLCertVerificationError:
            return False
    return True


@pytest.fixture
def https_cluster(tmp_path, monkeypatch):
    certificate_file, key_file = create_certificate(tmp_path, "served")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(shutil.copy(certificate_file, tmp_path / "first.pem")))
    with ConfiguredCluster(tmp_path, log_filter="trace") as cluster:
        cluster.create_cluster(
            tls_certificate_file=str(certificate_file), tls_key_file=str(key_file)
        )
        create_client(cluster).create_bucket(Bucket="photos")
        yield cluster


def test_objects_round_trip_while_other_handshakes_stall(https_cluster):
    for _ in range(50):
        connection = connect_socket(https_cluster.get_address("gateway-0", "s3"))
        https_cluster.enter_context(connection).sendall(b"\x16\x03\x01")
    client = create_client(https_cluster)
    for size in (0, 1, 200 << 10, 9 << 20):
        body = random.Random(size).randbytes(size)
        client.put_object(Bucket="photos", Key="photo", Body=body)
        assert read_object(client, "photos", "photo") == body


def test_local_cluster_lists_its_https_endpoints(tmp_path, monkeypatch):
    certificate_file, key_file = create_certificate(tmp_path, "served")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    monkeypatch.setenv("GROUPSTORE_TLS_CERTIFICATE_FILE", str(certificate_file))
    monkeypatch.setenv("GROUPSTORE_TLS_KEY_FILE", str(key_file))
    with LocalCluster(tmp_path / "data") as cluster:
        assert all(url.startswith("https://") for url in cluster.manifest["endpoints"])
        assert create_client(cluster).list_buckets()["Buckets"] == []


def test_certificate_reloads_once_both_files_match(https_cluster, tmp_path):
    certificate_file, key_file = create_certificate(tmp_path, "renewed")
    shutil.copy(certificate_file, tmp_path / "served.pem")
    wait_until(lambda: "not a usable pair" in https_cluster.read_log("gateway-0"))
    assert serves_certificate(https_cluster, tmp_path / "first.pem")
    shutil.copy(key_file, tmp_path / "served.key")
    wait_until(lambda: serves_certificate(https_cluster, certificate_file))
    assert not serves_certificate(https_cluster, tmp_path / "first.pem")


def test_secrets_are_absent_from_trace_logs_metrics_status_and_arguments(https_cluster, tmp_path):
    cluster = https_cluster
    create_client(cluster).put_object(Bucket="photos", Key="photo", Body=b"body")
    secret_key = cluster.manifest["secret_key"]
    cluster.manifest["secret_key"] = "incorrect"
    with expect_error("SignatureDoesNotMatch"):
        create_client(cluster).list_buckets()

    output = cluster.run_on_index("status", "--json", flag="--join")
    for name, process in cluster.processes.items():
        connection = HTTPConnection(cluster.get_address(name, "metrics"))
        connection.request("GET", "/metrics")
        output += connection.getresponse().read().decode() + cluster.read_log(name)
        output += Path(f"/proc/{process.pid}/cmdline").read_text()
    assert all(text in output for text in ("DEBUG", "groupstore_stage_seconds", "--config"))
    cluster_key = json.loads(cluster.secret_file.read_text())["key"]
    secrets = [secret_key, cluster_key, (tmp_path / "served.key").read_text().splitlines()[5]]
    # Rust formats a byte slice as a list of decimal numbers.
    secrets += [str(list(key))[1:-1] for key in (secret_key.encode(), bytes.fromhex(cluster_key))]
    assert [secret for secret in secrets if secret in output] == []
    for path in (cluster.secret_file, tmp_path / "root.json"):
        assert path.stat().st_mode & 0o777 == 0o600


def test_rotated_key_excludes_the_previous_key_and_keeps_the_data(tmp_path):
    with ConfiguredCluster(tmp_path) as cluster:
        cluster.create_cluster()
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="photo", Body=b"body")
        previous_file = shutil.copy(cluster.secret_file, tmp_path / "previous.json")
        run_command("cluster", "create-secret", "--rotate", "--secret-file", cluster.secret_file)
        names = list(cluster.processes)
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        assert read_object(client, "photos", "photo") == b"body"

        command = ["admin", "set-sync-latency", "5", "--node", cluster.get_address("storage-0")]
        for path, expected in [
            (previous_file, "mutual TLS failed"),
            (cluster.secret_file, "started without --fault-injection"),
        ]:
            assert expected in run_command(*command, "--secret-file", path, expected_status=1)


def test_errors_do_not_quote_a_malformed_secret(tmp_path):
    path = tmp_path / "secret.json"
    path.write_text('"0123456789abcdef"')
    for command in (["admin", "prepare-restore", "--secret-file"], ["check-config", "index"]):
        output = run_command(*command, path, expected_status=1)
        assert str(path) in output and "0123456789abcdef" not in output
