"""`restore` must list the access that returns (D5).

A policy lets anonymous clients of one network read a bucket, and is deleted after the backup.
--control uses a policy without the condition.
"""

import json

import requests
from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, read_object, run_case, wait_until


def find_violation():
    with Cluster(storage_count=3) as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        put_objects(client, "photos", {"a.jpg": b"photo"})
        statement = {
            "Effect": "Allow",
            "Principal": "*",
            "Action": "s3:GetObject",
            "Resource": "arn:aws:s3:::photos/*",
        }
        if IS_CONTROL:
            client.delete_public_access_block(Bucket="photos")
        else:
            statement["Condition"] = {"IpAddress": {"aws:SourceIp": "127.0.0.0/16"}}
        client.put_bucket_policy(
            Bucket="photos", Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        )
        cluster.run_admin("backup", directory := cluster.directory / "backup")
        client.delete_bucket_policy(Bucket="photos")
        url = f"http://{cluster.get_address('gateway-0', 's3')}/photos/a.jpg"
        wait_until(lambda: requests.get(url, timeout=5).status_code == 403)
        output = cluster.restore_index(backup_directory=directory)
        assert read_object(client, "photos", "a.jpg") == b"photo"
        status_code = requests.get(url, timeout=5).status_code
        has_violation = status_code == 200 and "photos" not in output
        lines = [line for line in output.splitlines() if "public" in line or "photos" in line]
        return (
            has_violation,
            f"{'FAIL ' * has_violation}an anonymous GET gets {status_code}; "
            f"restore printed {lines}",
        )


run_case(find_violation)
