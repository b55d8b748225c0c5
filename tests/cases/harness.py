"""A cluster of separately started processes, with faults. Needs its own network and mount
namespace.
"""

import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

from verdict import report_verdict


def run(*command, **options):
    return subprocess.run(
        [str(part) for part in command], check=True, capture_output=True, text=True, **options
    )


def poll_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def wait_until(condition, timeout_seconds=60):
    if not poll_until(condition, timeout_seconds):
        raise TimeoutError(f"the condition is false after timeout_seconds={timeout_seconds}")


class Node:
    def __init__(self, cluster, role, name, port, arguments):
        self.cluster, self.role, self.name, self.port = cluster, role, name, port
        self.arguments, self.process = list(arguments), None
        self.directory = cluster.directory / f"{name}-{port}"
        self.log_file = cluster.directory / f"{name}-{port}.log"
        self.image = None

    @property
    def address(self):
        return f"127.0.0.1:{self.port}"

    def start(self):
        cluster = self.cluster
        command = [
            cluster.binary,
            self.role,
            f"--name={self.name}",
            f"--host={self.name}",
            "--threads=1",
        ]
        command += [f"--secret-file={cluster.secret_file}", f"--join={cluster.format_seeds()}"]
        command += [f"--rpc-address={self.address}", f"--metrics-address=127.0.0.1:{self.port + 1}"]
        is_gateway = self.role == "gateway"
        command += [
            f"--s3-address=127.0.0.1:{self.port + 2}"
            if is_gateway
            else f"--data-dir={self.directory}"
        ]
        with open(self.log_file, "a") as log:
            # The group ID identifies the process's sockets in nft rules.
            self.process = subprocess.Popen(
                command + self.arguments, stdout=log, stderr=log, group=self.port
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def is_ready(self):
        try:
            connection = http.client.HTTPConnection("127.0.0.1", self.port + 1, timeout=2)
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except OSError:
            return False

    def create_disk(self, file_system, size_mib):
        self.directory.mkdir(exist_ok=True)
        if file_system == "tmpfs":
            return run("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", self.directory)
        self.image = self.directory.with_suffix(".img")
        run("truncate", "-s", f"{size_mib}M", self.image)
        run(f"mkfs.{file_system}", "-q", *(["-m0"] if file_system == "ext4" else []), self.image)
        run("mount", "-o", "loop", self.image, self.directory)


class Cluster:
    def __init__(
        self, index_count=3, index_arguments=(), init_arguments=(), disk=None, gateway_count=2
    ):
        self.binary = os.environ["GROUPSTORE_BIN"]
        self.directory = Path(tempfile.mkdtemp(prefix="groupstore-"))
        self.secret_file = self.directory / "secret.json"
        self.nodes, self.index_nodes = [], []
        self.index_count, self.gateway_count, self.disk = index_count, gateway_count, disk
        self.index_arguments = ["--fault-injection", *index_arguments]
        self.init_arguments = init_arguments

    def create_node(self, role, name, arguments=()):
        self.nodes.append(Node(self, role, name, 20000 + 10 * len(self.nodes), arguments))
        return self.nodes[-1]

    def create_index_node(self, name=None):
        node = self.create_node(
            "index", name or f"index-{len(self.index_nodes)}", self.index_arguments
        )
        if self.disk:
            node.create_disk(*self.disk)
        self.index_nodes.append(node)
        return node

    def format_seeds(self):
        return ",".join(node.address for node in self.index_nodes)

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_cluster(self):
        run(self.binary, "cluster", "create-secret", f"--secret-file={self.secret_file}")
        for node in [self.create_index_node() for _ in range(self.index_count)]:
            node.start()
        credential_file = self.directory / "credential.json"
        run(
            self.binary,
            "cluster",
            "init",
            f"--secret-file={self.secret_file}",
            f"--index-nodes={self.format_seeds()}",
            f"--credential-file={credential_file}",
            *self.init_arguments,
        )
        credential = json.loads(credential_file.read_text())
        self.access_key, self.secret_key = credential["access_key"], credential["secret_key"]
        self.storage_nodes = [
            self.create_node("storage", f"storage-{number}") for number in range(3)
        ]
        self.gateways = [
            self.create_node("gateway", f"gateway-{number}", ["--memory-budget=1GiB"])
            for number in range(self.gateway_count)
        ]
        for node in self.storage_nodes + self.gateways:
            node.start()
        wait_until(lambda: all(node.is_ready() for node in self.nodes) and self.is_healthy())

    def __exit__(self, *_):
        for node in self.nodes:
            if node.image and os.path.ismount(node.directory):
                subprocess.run(["fsfreeze", "-u", node.directory], capture_output=True)
            node.stop()
            subprocess.run(["umount", node.directory], capture_output=True)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_file in self.directory.glob("*.log"):
                shutil.copy(log_file, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, timeout_seconds=120):
        environment = os.environ | {
            "GROUPSTORE_JOIN": self.format_seeds(),
            "GROUPSTORE_SECRET_FILE": str(self.secret_file),
        }
        try:
            return subprocess.run(
                [self.binary, *arguments],
                env=environment,
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(
                arguments, 124, "", f"no exit after timeout_seconds={timeout_seconds}"
            )

    def get_status(self):
        result = self.run_command("status", "--json")
        unknown = {"health": "unknown", "problems": [result.stderr], "groups": [], "nodes": []}
        return json.loads(result.stdout) if result.stdout else unknown

    def is_healthy(self):
        return self.get_status()["health"] == "healthy"

    def cut_links(self, links):
        """Drops the packets of the connections that each (source, target) pair's source opens."""
        rules = "".join(
            f"meta skgid {source.port} tcp dport {target.port} drop\n" for source, target in links
        )
        run(
            "nft",
            "-f",
            "-",
            input="table inet faults\ndelete table inet faults\n"
            "table inet faults "
            f"{{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
        )

    def sign_request(self, gateway, method, path, query=None, headers=None):
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": f"127.0.0.1:{gateway.port + 2}",
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            "x-amz-date": timestamp,
        } | (headers or {})
        query_text = "&".join(
            f"{name}={quote(value, safe='')}" for name, value in sorted((query or {}).items())
        )
        names = sorted(headers)
        canonical = "\n".join(
            [
                method,
                path,
                query_text,
                "".join(f"{name}:{headers[name]}\n" for name in names),
                ";".join(names),
                "UNSIGNED-PAYLOAD",
            ]
        )
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        key = f"AWS4{self.secret_key}".encode()
        for part in scope.split("/"):
            key = hmac.digest(key, part.encode(), "sha256")
        text = (
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n"
            f"{hashlib.sha256(canonical.encode()).hexdigest()}"
        )
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, "
            f"SignedHeaders={';'.join(names)}, "
            f"Signature={hmac.digest(key, text.encode(), 'sha256').hex()}"
        )
        return path + (f"?{query_text}" if query_text else ""), headers

    def send_request(self, method, path, body=None, query=None, headers=None, gateway_index=0):
        """Returns the status and the body. The status is 0 if there is no response."""
        gateway = self.gateways[gateway_index]
        target, headers = self.sign_request(gateway, method, path, query, headers)
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port + 2, timeout=20)
        try:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()
        finally:
            connection.close()

    def send_requests(self, method, paths, body=None, gateway_index=0):
        with ThreadPoolExecutor(32) as pool:
            return list(
                pool.map(
                    lambda path: self.send_request(method, path, body, gateway_index=gateway_index),
                    paths,
                )
            )

    def store_objects(self, paths, body):
        with ThreadPoolExecutor(16) as pool:
            list(
                pool.map(
                    lambda path: wait_until(lambda: self.send_request("PUT", path, body)[0] == 200),
                    paths,
                )
            )


def run_case(check):
    """`check(is_control)` returns whether the behavior was right, and a description."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, description = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
    sys.exit(report_verdict(is_correct, description))
