"""At `erased`, no index file may hold the name of an erased object, also if `fsck` had found it
unreadable.

The storage nodes' groups are overwritten with zeros, so that `fsck` records 3,000 objects.
--control leaves them intact.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, find_files_with, run_case

NAME = os.urandom(12).hex()


def check_receipt(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        keys = [f"users/42/{NAME}/{index}" for index in range(20)] + [
            f"users/1/{index}" for index in range(2980)
        ]
        with ThreadPoolExecutor(8) as pool:
            list(
                pool.map(
                    lambda key: client.put_object(Bucket="photos", Key=key, Body=b"photo"), keys
                )
            )
        for path in [] if IS_CONTROL else directory.glob("storage-*/*.group"):
            with open(path, "r+b") as file:
                file.write(bytes(path.stat().st_size))
        cluster.run_command("admin", "fsck")
        receipt = cluster.run_json("admin", "erase", "photos/users/42/")
        paths = find_files_with(directory, NAME.encode())
        return (
            not paths,
            f"state={receipt['state']}, not_reached.nodes={receipt['not_reached']['nodes']}; "
            f"the name is in {paths}",
        )


run_case(check_receipt)
