"""Deploys a cluster as docs/deployment.md does: one secret, configuration files, `cluster init`."""

import contextlib
import itertools
import json
import os
import socket
import subprocess

from local_cluster import BINARY, reserve_base_port, wait_until


def run_command(*arguments, expected_status=0):
    """Returns the standard output followed by the standard error."""
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=180, check=False)
    assert result.returncode == expected_status, result
    return result.stdout + result.stderr


def connect_socket(address):
    return socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2])), timeout=60)


def is_listening(address):
    with contextlib.suppress(ConnectionError), connect_socket(address):
        return True
    return False


class ConfiguredCluster(contextlib.ExitStack):
    INIT_ARGUMENTS = ("--shards=4",)
    INDEX_NAMES = ("index-0", "index-1", "index-2")
    STORAGE_NAMES = ("storage-0", "storage-1", "storage-2")

    def __init__(self, directory, log_filter="info"):
        super().__init__()
        self.directory = directory
        self.environment = os.environ | {"GROUPSTORE_LOG": log_filter}
        self.ports = itertools.count(reserve_base_port(self))
        self.addresses = {}
        self.processes = {}
        # By node name, the command that precedes the node's own.
        self.wrappers = {}
        self.secret_file = directory / "secret.json"

    def get_address(self, name, service="rpc"):
        if (name, service) not in self.addresses:
            self.addresses[name, service] = f"127.0.0.1:{next(self.ports)}"
        return self.addresses[name, service]

    def get_named_address(self, name, service="rpc"):
        """Nodes treat a host name as they do an address that is not on loopback."""
        return self.get_address(name, service).replace("127.0.0.1", "localhost")

    def get_status(self):
        return json.loads(self.run_on_index("status", "--json", flag="--join"))

    def create_cluster(self, **gateway_keys):
        credential_file = self.directory / "root.json"
        run_command("cluster", "create-secret", "--secret-file", self.secret_file)
        self.start_nodes(*self.INDEX_NAMES)
        self.run_on_index(
            "cluster", "init", *self.INIT_ARGUMENTS, "--credential-file", credential_file
        )
        scheme = "https" if gateway_keys else "http"
        self.manifest = json.loads(credential_file.read_text()) | {
            "region": "us-east-1",
            "endpoints": [f"{scheme}://{self.get_address('gateway-0', 's3')}"],
        }
        self.start_nodes(*self.STORAGE_NAMES)
        self.start_nodes("gateway-0", **gateway_keys)

    def start_nodes(self, *names, **extra_keys):
        """Returns once each node serves requests."""
        self.spawn_nodes(*names, **extra_keys)
        wait_until(lambda: all(map(self.is_serving, names)))

    def spawn_nodes(self, *names, **extra_keys):
        for name in names:
            role = name.partition("-")[0]
            keys = {
                "name": name,
                "host": name,
                "secret_file": str(self.secret_file),
                "internal_tls": "always",
                "join": [self.get_address(index_name) for index_name in self.INDEX_NAMES],
                "rpc_address": self.get_address(name),
                "metrics_address": self.get_address(name, "metrics"),
            }
            if role == "gateway":
                keys["s3_address"] = self.get_address(name, "s3")
            else:
                keys["data_dir"] = str(self.directory / name)
            keys |= extra_keys
            path = self.directory / f"{name}.toml"
            path.write_text("".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys))
            with path.with_suffix(".log").open("w") as log:
                command = [*self.wrappers.get(name, []), BINARY, role, "--config", path]
                process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
            self.processes[name] = self.enter_context(process)
            self.callback(process.kill)

    def is_serving(self, name):
        assert self.processes[name].poll() is None, self.read_log(name)
        if name.startswith("gateway"):
            return is_listening(self.get_address(name, "s3"))
        return "serving" in self.read_log(name)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def run_on_index(self, *arguments, flag="--index-nodes", expected_status=0):
        """Runs a command with the secret and the addresses of the running index nodes."""
        names = [name for name in self.processes if name.startswith("index")]
        target = ["--secret-file", self.secret_file, flag, ",".join(map(self.get_address, names))]
        return run_command(*arguments, *target, expected_status=expected_status)
