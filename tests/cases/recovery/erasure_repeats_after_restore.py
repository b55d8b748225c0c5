"""A repeated erase request with the same Idempotency-Key must remove nothing more, also after a
restore from the archive that lost nothing.

--rotate rotates the cluster secret instead of restoring. --control only restarts every node.
"""

import http.client
import json
import os
import signal
import sys
import time

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    print_progress,
    put_objects,
    read_objects,
    retry_request,
    run_case,
    wait_until,
)


def send_request(cluster, method, path, body=b"", headers=None):
    address = cluster.get_address("gateway-0", "s3")
    request = AWSRequest(method, f"http://{address}{path}", data=body, headers=headers)
    credentials = Credentials(cluster.credential["access_key"], cluster.credential["secret_key"])
    S3SigV4Auth(credentials, "s3", "us-east-1").add_auth(request)
    connection = http.client.HTTPConnection(address, timeout=20)
    connection.request(method, path, body, dict(request.headers))
    response = connection.getresponse()
    document = response.read()
    assert response.status in (200, 202), document
    return json.loads(document)


def request_erasure(cluster):
    document = json.dumps({"prefixes": ["users/42/"]}).encode()
    erasure_id = send_request(
        cluster, "POST", "/photos?erase=", document, {"Idempotency-Key": "ticket-1042"}
    )["id"]
    wait_until(
        lambda: (
            send_request(cluster, "GET", f"/?erasure={erasure_id}")["state"]
            in ("removed", "erased")
        )
    )
    return erasure_id


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        retry_request(lambda: client.create_bucket(Bucket="photos"))
        put_objects(client, "photos", {"users/42/old": b"old"})
        first_id = request_erasure(cluster)
        bodies = {f"users/42/new-{number}": os.urandom(100) for number in range(20)}
        put_objects(client, "photos", bodies)
        time.sleep(6)
        if IS_CONTROL or "--rotate" in sys.argv:
            if not IS_CONTROL:
                cluster.run_command("cluster", "create-secret", "--rotate")
            names = list(cluster.processes)
            cluster.stop_nodes(*names, signal_number=signal.SIGTERM)
            cluster.start_nodes(*names)
        else:
            cluster.restore_index()
            cluster.run_admin("release-reclamation")
        assert read_objects(client, "photos", bodies) == bodies
        print_progress(
            "state of the first erasure:",
            send_request(cluster, "GET", f"/?erasure={first_id}")["state"],
        )
        second_id = request_erasure(cluster)
        results = read_objects(client, "photos", bodies)
        lost_count = sum(results[key] != body for key, body in bodies.items())
        return lost_count > 0 or first_id != second_id, (
            f"the repeat got id={second_id} (first: {first_id}) and removed {lost_count} of "
            f"{len(bodies)} later objects"
        )


run_case(find_violation)
