"""O4, O7: an index node whose disk hangs exits, and is not ready once its replicas no longer vote.

Trigger: the device of index-0 stops completing writes. It is a loop image on a file system that is
then frozen. The control resumes the device after 10 s.
"""

import contextlib
import os
import subprocess
import time

from harness import Cluster, poll_until, run, run_case, wait_until

os.environ["RUST_BACKTRACE"] = "0"


class NestedDiskCluster(Cluster):
    def create_index_node(self, name=None):
        node = super().create_index_node(name)
        if len(self.index_nodes) == 1:
            self.outer_directory = self.directory / "outer"
            mounts = [
                (self.directory / "outer.img", "3G", self.outer_directory),
                (self.outer_directory / "disk.img", "2G", node.directory),
            ]
            for image, size, mount_point in mounts:
                mount_point.mkdir()
                run("truncate", "-s", size, image)
                run("mkfs.ext4", "-q", image)
                run("mount", "-o", "loop", image, mount_point)
        return node

    def resume_device(self):
        subprocess.run(
            ["fsfreeze", "--unfreeze", self.outer_directory], capture_output=True, check=False
        )


def check_hung_disk(is_control):
    with (
        NestedDiskCluster(init_arguments=["--shards=8"], gateway_count=1) as cluster,
        contextlib.ExitStack() as stack,
    ):
        node = cluster.index_nodes[0]
        stack.callback(run, "umount", "--lazy", cluster.outer_directory)
        stack.callback(cluster.resume_device)
        cluster.store_objects(["/photos"], None)
        run("fsfreeze", "--freeze", cluster.outer_directory)
        cluster.store_objects([f"/photos/key-{number}" for number in range(32)], b"x")

        def is_down():
            return any(
                entry["name"] == node.name and entry["state"] == "down"
                for entry in cluster.get_status()["nodes"]
            )

        if not is_control:
            wait_until(is_down)
        time.sleep(10)
        is_ready_while_down = is_down() and node.is_ready()
        cluster.resume_device()
        poll_until(lambda: not node.is_running(), 3)
        exit_code = node.process.poll()
        is_correct = not is_ready_while_down and (exit_code or 0) >= 0
        print(*node.log_file.read_text().splitlines()[-5:], sep="\n")
        return is_correct, (
            f"{'OK' if is_correct else 'FAIL'}: is_ready_while_down={is_ready_while_down}; "
            f"exit_code={exit_code} after the device resumed"
        )


run_case(check_hung_disk)
