"""An ordinary policy that ends with a Deny whose conditions exclude each other must get 400.

Its earlier statements have one condition each, with plain prefixes or domains.
--control leaves them out.
"""

import json

from case import run_case
from support import Cluster

PATTERN_COUNT = 50


def create_statement(effect, action, condition):
    resource = "arn:aws:s3:::photos" + "/*" * (action == "s3:GetObject")
    return {
        "Effect": effect,
        "Principal": "*",
        "Action": action,
        "Resource": resource,
        "Condition": condition,
    }


def create_referer_statements(count):
    patterns = [f"https://*.partner-gallery-{number}.example/*" for number in range(count)]
    return [create_statement("Allow", "s3:GetObject", {"StringLike": {"aws:Referer": patterns}})]


def create_prefix_statements(count):
    conditions = [
        {"StringLike": {"s3:prefix": f"customers/account-{n:04}/*"}} for n in range(count)
    ]
    return [create_statement("Allow", "s3:ListBucket", condition) for condition in conditions]


def check_limit(directory, is_control):
    condition = {"StringLike": {"s3:prefix": "private/*"}}
    condition["StringLikeIfExists"] = {"s3:prefix": "secret/*"}
    unmatchable = create_statement("Deny", "s3:ListBucket", condition)
    with Cluster(
        directory / "cluster", "--gateways=1", "--storage-nodes=3", "--shards=1"
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.delete_public_access_block(Bucket="photos")

        def put_policy(statements):
            body = json.dumps({"Statement": statements}).encode()
            return cluster.send_request("PUT", "/photos?policy", body)[0]

        statuses = {}
        for create_statements in create_referer_statements, create_prefix_statements:
            statements = create_statements(PATTERN_COUNT)
            assert put_policy(statements) == 204
            status = put_policy([unmatchable] if is_control else [*statements, unmatchable])
            assert status in (204, 400), f"{status=}"
            statuses[create_statements.__name__] = status
        return set(statuses.values()) == {400}, f"the unmatchable Deny gets {statuses=}"


run_case(check_limit)
