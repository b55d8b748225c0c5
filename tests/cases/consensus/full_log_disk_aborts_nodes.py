"""O8, P5, O3: a node must keep running if its log cannot be written.

Trigger: the file system of the nodes' logs (standard error) is full. Their data disks are not.
One index node then stops with SIGTERM, which makes the others log a line.
`--broken-pipe` instead sends the logs through pipes whose readers have exited.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, run, run_case

USES_PIPES = "--broken-pipe" in sys.argv


class SeparateLogCluster(Cluster):
    def __init__(self, stack):
        super().__init__(init_arguments=["--shards=8"], gateway_count=1)
        self.stack, self.log_readers = stack, []
        self.log_directory = self.directory / "logs"
        self.log_directory.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", self.log_directory)

    def create_node(self, *arguments):
        node = super().create_node(*arguments)
        node.log_file = self.log_directory / node.name
        if USES_PIPES:
            os.mkfifo(node.log_file)
            self.log_readers.append(
                subprocess.Popen(["cat", node.log_file], stdout=subprocess.DEVNULL)
            )
            self.stack.callback(self.log_readers[-1].kill)
        return node

    def __exit__(self, *_):
        run("umount", "--lazy", self.log_directory)
        super().__exit__()

    def fail_log_writes(self):
        for reader in self.log_readers:
            reader.kill()
            reader.wait()
        if not USES_PIPES:
            # The last block of each log has room for a few lines, which are used up too.
            for path in [
                self.log_directory / "other-data",
                *(node.log_file for node in self.nodes),
            ]:
                with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
                    while True:
                        file.write(b"\n" * 4096)


def check_log_failure(is_control):
    with contextlib.ExitStack() as stack, SeparateLogCluster(stack) as cluster:
        paths = [f"/photos/key-{number}" for number in range(32)]
        cluster.store_objects(["/photos"], None)
        cluster.store_objects(paths, b"x")
        if not is_control:
            cluster.fail_log_writes()
        stopped_node = cluster.index_nodes[0]
        stopped_node.stop(signal.SIGTERM)
        time.sleep(3)
        statuses = [status for status, _ in cluster.send_requests("GET", paths)]
        exit_codes = {node.name: code for node in cluster.nodes if (code := node.process.poll())}
        is_correct = not exit_codes and set(statuses) == {200}
        verdict = "OK" if is_correct else "FAIL"
        return (
            is_correct,
            f"{verdict}: exit_codes={exit_codes}; {statuses.count(200)} of {len(paths)} GETs ok",
        )


run_case(check_log_failure)
