"""`rotate-key --overlap 0s` succeeds while one gateway's clock is 10 minutes slow. No gateway may
then accept the old key.

--operator-clock instead runs the command with a clock that is one day fast.
--control uses correct clocks.
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

from botocore.exceptions import ClientError
from case import run_case
from support import Cluster, Target, wait_until


def create_clock_variables(offset):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    return {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}


def get_put_result(client):
    try:
        client.put_object(Bucket="photos", Key="photo", Body=b"overwritten")
    except ClientError as error:
        return error.response["Error"]["Code"]
    return "ok"


def check_rotation(directory, is_control):
    uses_operator_clock = "--operator-clock" in sys.argv
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=2") as cluster:
        cluster.create_client().create_bucket(Bucket="photos")
        key = json.loads(cluster.run_command("admin", "create-key", "app", "--write=photos").stdout)
        gateway = cluster.list_nodes("gateway")[1]
        cluster.stop_node(gateway)
        offset = "+0" if is_control or uses_operator_clock else "-600"
        cluster.start_node(gateway, create_clock_variables(offset))
        time.sleep(3)
        target = Target(cluster.endpoints, key["access_key"], key["secret_key"])
        clients = [target.create_client(index) for index in range(2)]
        wait_until(lambda: all(get_put_result(client) == "ok" for client in clients))
        offset = "+1d" if uses_operator_clock and not is_control else "+0"
        result = subprocess.run(
            [cluster.binary, "admin", "rotate-key", key["access_key"], "--overlap=0s"],
            env=create_clock_variables(offset) | {"GROUPSTORE_CLUSTER": str(cluster.directory)},
            capture_output=True,
            check=False,
        )
        results = [get_put_result(client) for client in clients]
        cluster.stop_node(gateway, signal.SIGTERM)
        for path in Path("/dev/shm").glob(f"*faketime_*_{gateway['pid']}"):
            path.unlink()
        return result.returncode == 0 and results == ["InvalidAccessKeyId"] * 2, (
            f"rotate-key has exit_code={result.returncode}; a PUT with the old key "
            f"gets {results} from the two gateways"
        )


run_case(check_rotation)
