"""At `erased`, no group may hold the erased objects, also if a drain runs during the erasure.

With --repair, the node is killed and repaired instead. --repair-rate is low, so that few objects
suffice. --control waits for the end of the drain or repair before it erases.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import wait_until

from cases import IS_CONTROL, LocalCluster, find_files_with, run_case

NAME = os.urandom(12).hex()


def check_receipt(directory):
    arguments = [
        "--gateways=1",
        "--shards=4",
        "--storage-nodes=5",
        "--index-args=--repair-delay=1s",
        "--storage-args=--repair-rate=1MiB",
    ]
    with LocalCluster(directory, *arguments) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        with ThreadPoolExecutor(6) as pool:
            list(
                pool.map(
                    lambda index: client.put_object(
                        Bucket="photos", Key=f"users/42/{NAME}/{index}", Body=bytes(2000)
                    ),
                    range(2000),
                )
            )
        if "--repair" in sys.argv:
            cluster.stop_node(cluster.list_nodes("storage")[0])
        else:
            cluster.run_checked("admin", "drain", "--no-wait", "storage-0")

        def get_repair():
            return cluster.get_status()["maintenance"]["repair"]

        wait_until(lambda: (get_repair() or {}).get("remaining_count"))
        if IS_CONTROL:
            wait_until(lambda: get_repair() is None, 120)
        receipt = cluster.run_json("admin", "erase", "photos/users/42/")
        wait_until(lambda: get_repair() is None, 120)
        time.sleep(15)
        not_reached = receipt["not_reached"]["nodes"]
        paths = [
            path
            for path in find_files_with(directory, NAME.encode())
            if path.split("/")[0] not in not_reached
        ]
        counts = {path: (directory / path).read_bytes().count(NAME.encode()) for path in paths}
        return (
            not paths,
            f"state={receipt['state']}, not_reached.nodes={not_reached}; records with the "
            f"name 15 s later: {counts}",
        )


run_case(check_receipt)
