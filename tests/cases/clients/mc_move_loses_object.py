"""After `mc mv`, each object must exist under its old or its new key, also if the cluster is busy.

By default the disks are limited to 40 MB/s during the move, and no node fails. With --pause the
disks have no limit, and one node (--role, default gateway) is paused for 2 s. --control does
neither.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time

from case import run_case
from support import MIB, Cluster

OBJECT_COUNT = 4
parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--pause", action="store_true")
parser.add_argument("--role", default="gateway")
options = parser.parse_args()


def check_behaviour(directory, is_control):
    access_log = directory / "access.log"
    arguments = ["--storage-nodes=6", "--gateways=1", "--shards=6", "--fault-injection"]
    arguments.append(f"--gateway-args=--access-log {access_log} --memory-budget 2GiB")
    with Cluster(directory / "cluster", *arguments) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 10})
        client.create_bucket(Bucket="photos")
        body = random.randbytes(60 * MIB)
        names = [f"{index}.mp4" for index in range(OBJECT_COUNT)]
        for name in names:
            client.put_object(Bucket="photos", Key=f"incoming/{name}", Body=body)
        if not is_control and not options.pause:
            cluster.run_command("admin", "set-disk-bandwidth", "40MB").check_returncode()

        credentials = f"//{cluster.access_key}:{cluster.secret_key}@"
        environment = os.environ | {
            "MC_HOST_store": cluster.endpoints[0].replace("//", credentials),
            "MC_CONFIG_DIR": str(directory / "mc"),
            "MC_UPDATE": "off",
        }
        command = ["mc", "mv", "--recursive", "store/photos/incoming/", "store/photos/albums/"]
        move = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)
        while (line := move.stdout.readline()) and "->" not in line:
            pass
        if options.pause and not is_control:
            time.sleep(0.25)
            pid = cluster.list_nodes(options.role)[0]["pid"]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(2)
            os.kill(pid, signal.SIGCONT)
        move.communicate(timeout=120)

        time.sleep(2)
        keys = [item["Key"] for item in client.list_objects_v2(Bucket="photos").get("Contents", [])]
        lost_names = [name for name in names if not any(key.endswith(name) for key in keys)]
        records = [json.loads(line) for line in access_log.read_text().splitlines()]
        copy_results = [
            (record["status"], record.get("error_code"))
            for record in records
            if record["operation"] == "CopyObject"
        ]
        assert copy_results, "mc sent no CopyObject"
        return not lost_names, (
            f"mc exit_code={move.returncode}, lost_names={lost_names}, keys={keys}, "
            f"copy_results={copy_results}"
        )


run_case(check_behaviour)
