"""A lifecycle rule that is deleted and put again must get a scan, like any change of the rules.

With --control, the rule returns under another ID.
"""

import time

from case import run_case
from support import Cluster, wait_until


def check_expiry(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 8})
        client.create_bucket(Bucket="photos")

        def put_rule(rule_id):
            rule = {
                "ID": rule_id,
                "Status": "Enabled",
                "Filter": {},
                "Expiration": {"Date": "2020-01-01T00:00:00Z"},
            }
            client.put_bucket_lifecycle_configuration(
                Bucket="photos", LifecycleConfiguration={"Rules": [rule]}
            )

        def is_bucket_empty():
            return client.list_objects_v2(Bucket="photos")["KeyCount"] == 0

        client.put_object(Bucket="photos", Key="first")
        put_rule("purge")
        wait_until(is_bucket_empty)
        time.sleep(0.3)
        client.delete_bucket_lifecycle(Bucket="photos")
        client.put_object(Bucket="photos", Key="second")
        put_rule("other" if is_control else "purge")
        try:
            wait_until(is_bucket_empty, 25)
        except TimeoutError:
            return False, "the object remains 25 s after the rule was put again"
        return True, "the object has expired"


run_case(check_expiry)
