"""A policy with an unsupported condition operator must get 400, also if the operator
has no keys.
"""

import json

import requests
from api_support import BUCKET, create_cluster, get_error_code
from case import run_case


def check_behaviour(directory, is_control):
    with create_cluster(directory) as cluster:
        client, results = cluster.create_client(), {}
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="photo", Body=b"photo")
        client.delete_public_access_block(Bucket=BUCKET)
        for operator in ("IpAdress", "DateLessThan", "aws:SourceIp"):
            client.delete_bucket_policy(Bucket=BUCKET)
            statement = {
                "Effect": "Allow",
                "Principal": "*",
                "Action": "s3:GetObject",
                "Resource": f"arn:aws:s3:::{BUCKET}/*",
            }
            statement["Condition"] = {
                operator: {"aws:SourceIp": "192.0.2.0/24"} if is_control else {}
            }
            code = get_error_code(
                client.put_bucket_policy,
                Bucket=BUCKET,
                Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}),
            )
            results[operator] = (
                code or 204,
                requests.get(f"{cluster.endpoints[0]}/{BUCKET}/photo", timeout=10).status_code,
            )
        return set(results.values()) == {
            ("MalformedPolicy", 403)
        }, f"(PutBucketPolicy, anonymous GET) by operator: {results}"


run_case(check_behaviour)
