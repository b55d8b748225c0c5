"""Runs `groupstore cluster up` for tests and benchmarks, and controls its processes."""

import contextlib
import fcntl
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("GROUPSTORE_BINARY", str(REPOSITORY / "target/release/groupstore"))
FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
# The released fixtures store ports just above multiples of 500. A node does not start while another
# copy of its fixture runs there.
BASE_PORTS = range(10_250, FIRST_EPHEMERAL_PORT - 500, 500)

Node = dict[str, Any]


def wait_until(condition: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after timeout_seconds={timeout_seconds}")
        time.sleep(0.05)


def reserve_base_port(stack: contextlib.ExitStack) -> int:
    """Locks a block of ports against concurrent callers until `stack` closes."""
    for port in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
        path = Path(tempfile.gettempdir()) / f"groupstore-ports-{port}.lock"
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(stack.enter_context(path.open("w")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            return port
    raise RuntimeError("every port block is in use")


def is_running(pid: int) -> bool:
    """Whether the process still has a live thread, and so may hold its ports and locks."""
    try:
        fields = read_process_stat(pid)
    except OSError:
        return False
    return fields[0] != "Z" or int(fields[17]) > 1


def read_process_stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat, starting at the state."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def pin_command(cpus: str | None, command: Sequence[str]) -> list[str]:
    return ["taskset", "--cpu-list", cpus, *command] if cpus else list(command)


def create_certificate(directory: Path) -> tuple[Path, Path]:
    """Returns the files of a self-signed ECDSA certificate for 127.0.0.1, and of its key."""
    certificate_file, key_file = directory / "certificate.pem", directory / "key.pem"
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=groupstore", "-newkey", "ec"]
    command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    command += ["-out", str(certificate_file), "-keyout", str(key_file)]
    subprocess.run(command, capture_output=True, check=True)
    return certificate_file, key_file


class LocalCluster:
    """A context manager. `arguments` are passed to `groupstore cluster up`."""

    def __init__(
        self,
        directory: Path,
        *arguments: str,
        cpus: str | None = None,
        binary: str = BINARY,
        variables: Mapping[str, str] | None = None,
        base_port: int | None = None,
    ) -> None:
        self.binary = binary
        self.base_port = base_port
        self.variables = dict(variables or {})
        self.directory = directory
        self.manifest_file = directory / "cluster.json"
        self.arguments = arguments
        self.cpus = cpus

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            command = [self.binary, "cluster", "up", f"--data-dir={self.directory}"]
            command += [
                f"--base-port={self.base_port or reserve_base_port(stack)}",
                *self.arguments,
            ]
            self.manifest_file.unlink(missing_ok=True)
            self.launcher = stack.enter_context(
                subprocess.Popen(
                    pin_command(self.cpus, command),
                    env=os.environ | self.variables,
                    stdout=subprocess.DEVNULL,
                )
            )
            stack.callback(self.launcher.terminate)
            wait_until(lambda: self.manifest_file.exists() or self.launcher.poll() is not None)
            self.manifest: dict[str, Any] = json.loads(self.manifest_file.read_text())
            self.cleanup = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.cleanup.close()

    def list_nodes(self, role: str | None = None) -> list[Node]:
        return [node for node in self.manifest["nodes"] if role in (None, node["role"])]

    def kill_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not any(is_running(node["pid"]) for node in nodes))

    def restart_node(self, node: Node) -> None:
        with Path(node["log_file"]).open("a") as log:
            process = subprocess.Popen(
                pin_command(self.cpus, node["command"]), env=os.environ | self.variables, stderr=log
            )
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        node["pid"] = process.pid

    def run_admin(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [
            self.binary,
            "admin",
            *arguments,
            f"--secret-file={self.manifest['secret_file']}",
        ]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def get_status(self) -> dict[str, Any]:
        command = [self.binary, "status", "--json", f"--cluster={self.directory}"]
        status: dict[str, Any] = json.loads(subprocess.check_output(command))
        return status

    def run_bench(self, *arguments: str, cpus: str | None = None) -> dict[str, Any]:
        command = [BINARY, "bench", f"--cluster={self.manifest_file}", "--json", *arguments]
        result = subprocess.run(pin_command(cpus, command), stdout=subprocess.PIPE, check=False)
        report: dict[str, Any] = json.loads(result.stdout)
        return report

    def sum_metrics(self, role: str) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in self.list_nodes(role):
            with opener.open(f"http://{node['metrics_address']}/metrics") as response:
                for line in response.read().decode().splitlines():
                    if not line.startswith("#"):
                        name, _, value = line.rpartition(" ")
                        totals[name] += float(value)
        return totals

    def sum_cpu_seconds(self, role: str) -> float:
        stats = [read_process_stat(node["pid"]) for node in self.list_nodes(role)]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
