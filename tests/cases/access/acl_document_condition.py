"""s3:x-amz-acl has a value "also if the ACL is sent as a document".

A policy lets a key set only the ACL private: first by an Allow, then by a Deny of every other ACL.
The key sends that ACL as a document. With --control, it sends it as a header.
"""

import json

from access_support import IS_CONTROL, create_key, run_case, start_cluster


def check_acl_document():
    with start_cluster("--gateways=1") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key="a", Body=b"x")
        document = cluster.send_request("GET", "/photos/a?acl")[2]
        body, headers = (b"", {"x-amz-acl": "private"}) if IS_CONTROL else (document, {})
        statuses = {}
        for effect, operator, scope in [
            ("Allow", "StringEquals", "--read"),
            ("Deny", "StringNotEquals", "--write"),
        ]:
            key = create_key(cluster, effect, scope, "photos")
            statement = {
                "Effect": effect,
                "Principal": {"AWS": key.access_key},
                "Action": "s3:PutObjectAcl",
                "Resource": "arn:aws:s3:::photos/*",
                "Condition": {operator: {"s3:x-amz-acl": "private"}},
            }
            client.put_bucket_policy(Bucket="photos", Policy=json.dumps({"Statement": [statement]}))
            statuses[effect] = key.send_request("PUT", "/photos/a?acl", body, headers)[0]
        return set(statuses.values()) == {200}, f"the permitted ACL got statuses={statuses}"


run_case(check_acl_document)
