"""A repeated erase request with the same Idempotency-Key must return the first erasure and remove
nothing.

The trigger is a rotation of the cluster secret, or with --recreate-bucket, a deleted and re-created
bucket. --control restarts the cluster with neither.
"""

import json
import sys

from support import wait_until

from cases import IS_CONTROL, SMALL_CLUSTER, LocalCluster, read_object, run_case

RECREATES_BUCKET = "--recreate-bucket" in sys.argv


def get_state(cluster, erasure_id):
    return json.loads(cluster.send_request("GET", f"/?erasure={erasure_id}")[2])["state"]


def request_erasure(cluster):
    document = json.dumps({"prefixes": ["users/42/"]})
    status, _, body = cluster.send_request(
        "POST", "/photos?erase=", document, {"Idempotency-Key": "ticket-1042"}
    )
    assert status == 202, body
    erasure_id = json.loads(body)["id"]
    wait_until(lambda: get_state(cluster, erasure_id) != "removing")
    return erasure_id


def check_repeat(directory):
    with LocalCluster(directory, *SMALL_CLUSTER) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="users/42/old.jpg", Body=b"old")
        first_id = request_erasure(cluster)
        if RECREATES_BUCKET and not IS_CONTROL:
            client.delete_bucket(Bucket="photos")
            client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="users/42/later.jpg", Body=b"later")
        if not RECREATES_BUCKET and not IS_CONTROL:
            cluster.run_checked(
                "cluster",
                "create-secret",
                "--rotate",
                "--secret-file",
                cluster.manifest["secret_file"],
            )
    with LocalCluster(directory) as cluster:
        cluster.wait_until_healthy()
        second_id = request_erasure(cluster)
        body = read_object(cluster.create_client(), "photos", "users/42/later.jpg")
        observation = (
            f"is_same_id={first_id == second_id}; first erasure: {get_state(cluster, first_id)}; "
            f"later write: {body!r}"
        )
        return body == b"later", observation


run_case(check_repeat)
