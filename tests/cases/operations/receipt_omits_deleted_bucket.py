"""At `erased`, no node may hold names or bytes under the prefix, also if the bucket was deleted and
created again.

--control keeps the first bucket.
"""

import os

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, find_files_with, run_case

NAME = os.urandom(12).hex()


def check_receipt(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key=f"users/42/{NAME}", Body=os.urandom(20 << 20))
        client.delete_object(Bucket="photos", Key=f"users/42/{NAME}")
        if not IS_CONTROL:
            client.delete_bucket(Bucket="photos")
            client.create_bucket(Bucket="photos")
        receipt = cluster.run_json("admin", "erase", "photos/users/42/")
        paths = find_files_with(directory, NAME.encode())
        group_mib = (
            sum(path.stat().st_blocks * 512 for path in directory.glob("storage-*/*.group")) >> 20
        )
        return (
            not paths,
            f"state={receipt['state']}, not_reached.nodes={receipt['not_reached']['nodes']}; "
            f"groups hold {group_mib} MiB; the name is in {paths}",
        )


run_case(check_receipt)
