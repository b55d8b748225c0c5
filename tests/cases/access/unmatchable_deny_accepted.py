"""A policy statement that is unsupported, or can match nothing, must get 400 MalformedPolicy.

Each Deny below is either refused or enforced if the behaviour is right. With --control, each has
the spelling that works.
"""

import json

from access_support import IS_CONTROL, run_case, start_cluster

# The operator, the condition key, the value that can match no request, and the control's value.
CONDITIONS = [
    ("StringEquals", "aws:SecureTransport", "False", "false"),
    ("StringEquals", "aws:SourceIp", "127.0.0.1/32", "127.0.0.1"),
    ("IpAddress", "aws:SourceIp", "::ffff:127.0.0.1", "127.0.0.1"),
    ("StringEquals", "s3:x-amz-storage-class", "reduced_redundancy", "REDUCED_REDUNDANCY"),
    ("Null", "aws:SecureTransport", "true", "false"),
]


def check_policies():
    with start_cluster("--gateways=1") as cluster:
        cluster.create_client().create_bucket(Bucket="photos")
        ignored = []
        for operator, key, value, control_value in CONDITIONS:
            condition = {operator: {key: control_value if IS_CONTROL else value}}
            statement = {
                "Effect": "Deny",
                "Principal": "*",
                "Action": "s3:PutObject",
                "Resource": "arn:aws:s3:::photos/*",
                "Condition": condition,
            }
            policy_status = cluster.send_request(
                "PUT", "/photos?policy", json.dumps({"Statement": [statement]})
            )[0]
            put_status = cluster.send_request(
                "PUT", "/photos/a", b"x", {"x-amz-storage-class": "reduced_redundancy"}
            )[0]
            if (policy_status, put_status) == (204, 200):
                ignored.append(condition)
        return not ignored, f"accepted and never enforced: {ignored}"


run_case(check_policies)
