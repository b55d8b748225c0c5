"""A local cluster that reclaims continuously, under a load whose whole history is checked."""

import contextlib
import json
import math
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from operation_recorder import OperationRecorder

from cluster_health import wait_until_healthy
from local_cluster import BINARY, read_process_stat, wait_until
from operations.operated_cluster import OperatedCluster, is_answering, run_command


@contextlib.contextmanager
def pause_nodes(nodes):
    pids = [node["pid"] for node in nodes]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: all(read_process_stat(pid)[0] == "T" for pid in pids))
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def run_commands(commands):
    for command in commands:
        run_command(command).check_returncode()


def check_history(*arguments):
    """Prints the latencies without a limit on them, because they depend on the machine."""
    result = run_command([BINARY, "check", "--json", "--max-answer-ms=0", *arguments])
    print(result.stdout)
    assert result.returncode == 0, result.stderr


class CheckedCluster(OperatedCluster):
    def __init__(self, directory, *arguments):
        super().__init__(
            directory,
            "--storage-nodes=6",
            "--gateways=2",
            "--sync-latency-ms=2..10",
            "--storage-args=--group-size=4MiB --max-dead-percent=1",
            "--gateway-args=--download-grace=0s --threads=2",
            *arguments,
        )

    def find_replicas(self, group_name="0", max_lag=math.inf):
        """Returns the leader and the followers of a shard or of the controller."""
        group = {}

        def is_caught_up():
            group.update({item["name"]: item for item in self.get_status()["groups"]}[group_name])
            return (
                group["leader"] and group["tolerated_failures"] and group["lag_entries"] <= max_lag
            )

        wait_until(is_caught_up)
        leader = self.get_node(group["leader"])
        return leader, [node for node in self.list_nodes("index") if node != leader]

    def list_throttle_commands(self, nodes, *limits):
        command = [BINARY, "admin", "throttle", "--shard=0", *limits]
        command.append(f"--secret-file={self.manifest['secret_file']}")
        return [[*command, f"--node={node['rpc_address']}"] for node in nodes]

    @contextlib.contextmanager
    def throttle_first_shard(self, nodes, *limits):
        run_commands(self.list_throttle_commands(nodes, *limits))
        try:
            yield
        finally:
            run_commands(self.list_throttle_commands(nodes))

    @contextlib.contextmanager
    def crash_nodes(self, nodes):
        self.kill_nodes(nodes)
        try:
            yield
        finally:
            for node in nodes:
                self.restart_node(node)

    def wait_until_ready(self):
        wait_until(lambda: all(is_answering(node, "/readyz") for node in self.list_nodes()))

    def wait_for_full_redundancy(self):
        wait_until(lambda: self.run("admin", "fsck", "--check-only", "--strict").returncode == 0)

    @contextlib.contextmanager
    def check_promises(self, duration_seconds):
        """Runs both recorders around the block, then checks their histories and runs fsck."""
        wait_until_healthy(self)
        recorder = OperationRecorder(self)
        arguments = f"--cluster={self.manifest_file}", f"--duration-seconds={duration_seconds}"
        with recorder.run_clients(), ThreadPoolExecutor(1) as pool:
            check = pool.submit(check_history, *arguments, "--rate=500", "--key-count=500")
            wait_until(lambda: recorder.success_counts["complete_multipart_upload"])
            yield
            self.wait_until_ready()
            check.result()
        history_file = self.directory / "history.json"
        history_file.write_text(json.dumps(recorder.sweep_keys()))
        print(recorder.success_counts)
        check_history(f"--load-history={history_file}")
        self.check_output("admin", "fsck", "--read-data")
        self.wait_for_full_redundancy()
