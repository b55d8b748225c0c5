"""A storage node that gets a directory and its copy as `--data-dir` must refuse them, or erase
both.

--control adds an empty directory instead of the copy.
"""

import os
import shutil
import signal

from support import wait_until

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, find_files_with, is_ready, run_case

NAME = os.urandom(12).hex()


def check_directories(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client, node = cluster.create_client(), cluster.list_nodes("storage")[0]
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key=f"users/42/{NAME}", Body=b"photo")
        cluster.stop_node(node, signal.SIGTERM)
        if not IS_CONTROL:
            shutil.copytree(node["data_directory"], directory / "storage-0-second")
        node["command"].append(f"--data-dir={directory}/storage-0-second")
        cluster.start_node(node)
        process = cluster.restarted_processes[-1]
        wait_until(lambda: is_ready(node) or process.poll() is not None)
        if process.poll() is not None:
            return True, "the node refused the directories"
        receipt = cluster.run_json("admin", "erase", "photos/users/42/")
        paths = find_files_with(directory, NAME.encode())
        return (
            not paths,
            f"{cluster.get_status()['health']}; state={receipt['state']}, "
            f"not_reached.nodes={receipt['not_reached']['nodes']}; the name is in {paths}",
        )


run_case(check_directories)
