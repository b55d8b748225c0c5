"""A resent bucket operation gets its original outcome, and undoes no later operation (G8).

A DeleteBucket gets 404, the bucket is created, and the same request arrives again. With
--control the bucket exists at first, so that the original outcome is 204.
"""

from harness import Cluster, run_case


def check_duplicate(is_control):
    with Cluster(gateway_count=1, init_arguments=["--shards=2"]) as cluster:
        cluster.store_objects(["/photos" if is_control else "/other"], None)
        headers = {"idempotency-key": "1"}
        first = cluster.send_request("DELETE", "/photos", headers=headers)[0]
        cluster.store_objects(["/photos"], None)
        second = cluster.send_request("DELETE", "/photos", headers=headers)[0]
        status = cluster.send_request("HEAD", "/photos")[0]
        return (second, status) == (first, 200), f"DELETE got {first}, then {second}; HEAD {status}"


run_case(check_duplicate)
