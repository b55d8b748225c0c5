"""Starts groupstore or a peer on the reference setup: pinned cores and delayed syncs."""

import contextlib
import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from local_cluster import REPOSITORY, LocalCluster

SCRIPTS = REPOSITORY / "scripts"
PEERS = ("minio", "seaweedfs", "garage")
PEER_PACKAGES = ("minio-server", "seaweedfs", "garage")
PEER_PREFIX = Path(os.environ.get("PEER_PREFIX", REPOSITORY / "target/peers"))
# The last one has no built-in injection: an external tool delays its sync system calls.
SYSTEMS = ("groupstore", *PEERS, "groupstore-syncdelay")


@dataclass(frozen=True)
class Setup:
    system: str = "groupstore"
    parent_directory: str = "/dev/shm"
    server_cpus: str = "0-15"
    client_cpus: str = "16-31"
    sync_latency_ms: str = "2..10"
    cluster_arguments: str = ""


@dataclass(frozen=True)
class RunningSystem:
    manifest_file: Path
    pids_by_role: dict[str, list[int]]
    cluster: LocalCluster | None


def build_syncdelay(directory: Path) -> Path:
    program = directory / "syncdelay"
    subprocess.run(["cc", "-O2", "-o", program, SCRIPTS / "syncdelay/syncdelay.c"], check=True)
    return program


@contextlib.contextmanager
def start_groupstore(setup: Setup, directory: Path) -> Iterator[RunningSystem]:
    arguments = shlex.split(setup.cluster_arguments)
    if setup.system == "groupstore":
        arguments.append(f"--sync-latency-ms={setup.sync_latency_ms}")
    else:
        wrapper = f"{build_syncdelay(directory)} --min-ms 2 --max-ms 10 --serial --"
        arguments += [f"--storage-wrapper={wrapper}", f"--index-wrapper={wrapper}"]
    with LocalCluster(directory / "data", *arguments, cpus=setup.server_cpus) as cluster:
        pids_by_role: dict[str, list[int]] = {}
        for node in cluster.list_nodes():
            children = Path(f"/proc/{node['pid']}/task/{node['pid']}/children").read_text()
            pids_by_role.setdefault(node["role"], []).extend(
                [node["pid"], *map(int, children.split())]
            )
        yield RunningSystem(cluster.manifest_file, pids_by_role, cluster)


@contextlib.contextmanager
def start_peer(setup: Setup, directory: Path) -> Iterator[RunningSystem]:
    """A peer gets the easier disk, on which concurrent syncs are delayed independently."""
    if not PEER_PREFIX.exists():
        install = ["micromamba", "create", "-qy", "-c", "conda-forge", "-p", str(PEER_PREFIX)]
        subprocess.run([*install, *PEER_PACKAGES], check=True)
    script, data_directory = SCRIPTS / "peer_cluster.sh", directory / "data"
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
        yield RunningSystem(manifest_file, {"server": pids}, None)
    finally:
        subprocess.run([script, "stop", data_directory], check=True)


@contextlib.contextmanager
def start_system(setup: Setup) -> Iterator[RunningSystem]:
    """Starts an empty cluster, and deletes its data afterward."""
    start = start_peer if setup.system in PEERS else start_groupstore
    with (
        tempfile.TemporaryDirectory(dir=setup.parent_directory) as directory,
        start(setup, Path(directory)) as running,
    ):
        yield running
