"""Starts groupstore or a peer on the reference setup: pinned cores and delayed syncs."""

import argparse
import contextlib
import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field, fields, replace
from pathlib import Path
from typing import Any

from benchmark.host import CLIENT_CPUS, SERVER_CPUS
from local_cluster import BINARY, REPOSITORY, LocalCluster, create_certificate

PACKAGE_DIRECTORY = Path(__file__).parent
# The conda-forge package and the program of each peer.
PEER_PACKAGES = {"minio": "minio-server", "seaweedfs": "seaweedfs", "garage": "garage"}
PEER_PROGRAMS = {"minio": "minio", "seaweedfs": "weed", "garage": "garage"}
PEERS = tuple(PEER_PACKAGES)
PEER_PREFIX = Path(os.environ.get("PEER_PREFIX", REPOSITORY / "target/peers"))
# The last one has no built-in injection: an external tool delays its sync system calls.
SYSTEMS = ("groupstore", *PEERS, "groupstore-syncdelay")


@dataclass(frozen=True)
class Setup:
    system: str = "groupstore"
    parent_directory: str = "/dev/shm"
    server_cpus: str = SERVER_CPUS
    client_cpus: str = CLIENT_CPUS
    sync_latency_ms: str = "2..10"
    # An existing groupstore cluster, which is reopened and kept. Empty for a temporary one.
    cluster_directory: str = ""
    cluster_arguments: str = ""
    server_binary: str = BINARY
    bench_binary: str = BINARY
    # Turns off HTTPS and internal TLS. The peers never have them.
    plaintext: bool = False

    def select_system(self, name: str) -> "Setup":
        """`name` is one of `SYSTEMS`, or the path of a groupstore binary."""
        if name in SYSTEMS:
            return replace(self, system=name)
        if not os.access(name, os.X_OK):
            raise ValueError(f"system={name!r} is neither an executable nor one of {SYSTEMS}")
        return replace(self, system="groupstore", server_binary=os.path.abspath(name))

    def add_cluster_arguments(self, arguments: str) -> "Setup":
        return replace(self, cluster_arguments=f"{arguments} {self.cluster_arguments}")


def add_setup_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("setup").add_argument
    add("--system", choices=SYSTEMS, default=Setup.system, help="peers run without TLS")
    add("--server-binary", default=BINARY)
    add("--bench-binary", default=BINARY)
    add("--plaintext", action="store_true", help="no HTTPS and no internal TLS")
    add("--parent-directory", default=Setup.parent_directory, help="of the cluster's data")
    add("--cluster-directory", default="", help="reopen and keep this cluster, such as an aged one")
    add("--server-cpus", default=Setup.server_cpus, help="default: the first half")
    add("--client-cpus", default=Setup.client_cpus, help="default: the second half")
    add("--sync-latency-ms", default=Setup.sync_latency_ms)
    add("--cluster-arguments", default="", help="more flags for `groupstore cluster up`")


def create_setup(options: argparse.Namespace) -> Setup:
    return Setup(**{field.name: getattr(options, field.name) for field in fields(Setup)})


@dataclass(frozen=True)
class RunningSystem:
    setup: Setup
    manifest_file: Path
    pids_by_role: dict[str, list[int]]
    cluster: LocalCluster | None
    storage_directories: list[Path]
    # The environment variables that a client needs.
    client_variables: dict[str, str] = field(default_factory=dict)

    def get_cluster(self) -> LocalCluster:
        if self.cluster is None:
            raise ValueError(f"this measurement needs groupstore, not system={self.setup.system}")
        return self.cluster

    def read_manifest(self) -> dict[str, Any]:
        manifest: dict[str, Any] = json.loads(self.manifest_file.read_text())
        return manifest

    def run_command(self, *arguments: str) -> str:
        """Runs a `groupstore` command against the cluster, and returns its output."""
        cluster = self.get_cluster()
        command = [cluster.binary, *arguments, f"--cluster={cluster.directory}"]
        return subprocess.check_output(command, text=True)

    def create_client(self, **configuration: object) -> Any:
        """Returns a boto3 client of the first endpoint."""
        import boto3  # type: ignore[import-untyped]
        from botocore.config import Config  # type: ignore[import-untyped]

        manifest = self.read_manifest()
        return boto3.client(
            "s3",
            endpoint_url=manifest["endpoints"][0],
            region_name=manifest["region"],
            aws_access_key_id=manifest["access_key"],
            aws_secret_access_key=manifest["secret_key"],
            verify=self.client_variables.get("SSL_CERT_FILE"),
            config=Config(**configuration),
        )


def build_syncdelay(directory: Path) -> Path:
    program = directory / "syncdelay"
    subprocess.run(
        ["cc", "-O2", "-o", program, PACKAGE_DIRECTORY / "syncdelay/syncdelay.c"], check=True
    )
    return program


@contextlib.contextmanager
def start_groupstore(setup: Setup, directory: Path) -> Iterator[RunningSystem]:
    arguments = shlex.split(setup.cluster_arguments)
    if setup.system == "groupstore":
        arguments.append(f"--sync-latency-ms={setup.sync_latency_ms}")
    else:
        wrapper = f"{build_syncdelay(directory)} --min-ms 2 --max-ms 10 --serial --"
        arguments += [f"--storage-wrapper={wrapper}", f"--index-wrapper={wrapper}"]
    variables, client_variables = {"GROUPSTORE_INTERNAL_TLS": "off"}, {}
    if not setup.plaintext:
        certificate_file, key_file = map(str, create_certificate(directory))
        client_variables["SSL_CERT_FILE"] = certificate_file
        variables = {
            "GROUPSTORE_TLS_CERTIFICATE_FILE": certificate_file,
            "GROUPSTORE_TLS_KEY_FILE": key_file,
            "GROUPSTORE_INTERNAL_TLS": "always",
        }
    with LocalCluster(
        Path(setup.cluster_directory or directory / "data"),
        *arguments,
        cpus=setup.server_cpus,
        binary=setup.server_binary,
        variables=variables,
    ) as cluster:
        pids_by_role: dict[str, list[int]] = {}
        for node in cluster.list_nodes():
            children = Path(f"/proc/{node['pid']}/task/{node['pid']}/children").read_text()
            pids_by_role.setdefault(node["role"], []).extend(
                [node["pid"], *map(int, children.split())]
            )
        directories = [Path(node["data_directory"]) for node in cluster.list_nodes("storage")]
        yield RunningSystem(
            setup, cluster.manifest_file, pids_by_role, cluster, directories, client_variables
        )


@contextlib.contextmanager
def start_peer(setup: Setup, directory: Path) -> Iterator[RunningSystem]:
    """A peer gets the easier disk, on which concurrent syncs are delayed independently."""
    if not (PEER_PREFIX / "bin" / PEER_PROGRAMS[setup.system]).exists():
        action = "install" if PEER_PREFIX.exists() else "create"
        install = ["micromamba", action, "-qy", "-c", "conda-forge", "-p", str(PEER_PREFIX)]
        subprocess.run([*install, PEER_PACKAGES[setup.system]], check=True)
    script, data_directory = PACKAGE_DIRECTORY / "peer_cluster.sh", directory / "data"
    variables = {"SYNCDELAY": str(build_syncdelay(directory)), "SERVER_CPUS": setup.server_cpus}
    subprocess.run(
        [script, "start", setup.system, PEER_PREFIX, data_directory, "parallel"],
        env=os.environ | variables,
        check=True,
    )
    try:
        values = dict(
            line.split("=") for line in (data_directory / "client.env").read_text().split()
        )
        manifest = {
            "endpoints": [f"http://{address}" for address in values["ENDPOINTS"].split(",")],
            "region": "us-east-1",
            "access_key": values["ACCESS_KEY"],
            "secret_key": values["SECRET_KEY"],
        }
        manifest_file = directory / "cluster.json"
        manifest_file.write_text(json.dumps(manifest))
        pids = [int(pid) for pid in values["SERVER_PIDS"].split(",")]
        yield RunningSystem(
            setup, manifest_file, {"server": pids}, None, list(data_directory.glob("node*"))
        )
    finally:
        subprocess.run([script, "stop", data_directory], check=True)


@contextlib.contextmanager
def start_system(setup: Setup) -> Iterator[RunningSystem]:
    """Starts an empty cluster and deletes its data afterward, unless `setup` names a directory."""
    start = start_peer if setup.system in PEERS else start_groupstore
    with (
        tempfile.TemporaryDirectory(dir=setup.parent_directory) as directory,
        start(setup, Path(directory)) as running,
    ):
        yield running
