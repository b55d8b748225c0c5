"""After a short stall, DeleteObjects must work again on an index whose commits fit the deadline.

The index nodes' syncs take LATENCY_MS. All of them are paused once for 2 s. --control omits that.
"""

import os
import signal
import time

from botocore.exceptions import ClientError
from case import run_case
from support import Cluster


def check_behaviour(directory, is_control):
    with Cluster(directory / "c", "--gateways=1", "--shards=1", "--fault-injection") as cluster:
        cluster.create_client(retries={"total_max_attempts": 5}).create_bucket(Bucket="photos")
        client, nodes = cluster.create_client(), cluster.list_nodes("index")

        def delete_batch(pause_seconds=2):
            start, result = time.monotonic(), "ok"
            try:
                response = client.delete_objects(
                    Bucket="photos", Delete={"Objects": [{"Key": "a"}]}
                )
                result = "errors" if response.get("Errors") else "ok"
            except ClientError as error:
                result = error.response["Error"]["Code"]
            seconds = round(time.monotonic() - start, 1)
            time.sleep(pause_seconds)
            return result, seconds

        for node in nodes:
            latency = os.environ.get("LATENCY_MS", "800")
            cluster.run_command(
                "admin", "set-sync-latency", "--node", node["rpc_address"], latency
            ).check_returncode()
        before = [delete_batch() for _ in range(3)]
        for signal_number in () if is_control else (signal.SIGSTOP, signal.SIGCONT):
            for node in nodes:
                os.kill(node["pid"], signal_number)
            delete_batch()
        time.sleep(5)
        # A commit that begins just after a periodic one needs two syncs, which exceed the deadline.
        # With equal pauses, every request can have that phase.
        after = [delete_batch(2 + 0.06 * index) for index in range(8)]
    return any(result == "ok" for result, _ in after), f"before={before} after={after}"


run_case(check_behaviour)
