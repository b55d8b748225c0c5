"""boto3's retry of a committed PUT must get its original outcome, also if that PUT filled the
quota.

A proxy drops the first response. --control drops it too, but the quota has room for one more
object.
"""

import time

from botocore.exceptions import ClientError
from known_support import ResponseDroppingProxy, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, get_error_code, put_objects, read_object, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        create_bucket(client)
        cluster.run_admin("set-quota", "photos", f"--max-versions={2 + IS_CONTROL}")
        put_objects(client, "photos", {"first": b"first"})
        time.sleep(2)
        proxy = ResponseDroppingProxy(cluster.get_address("gateway-0", "s3"))
        proxy.drop_next_response()
        try:
            proxy.create_client(cluster.credential).put_object(
                Bucket="photos", Key="last", Body=b"last"
            )
            outcome = "200"
        except ClientError as error:
            outcome = get_error_code(error)
        assert proxy.drop_count == 1
        return (
            outcome != "200",
            f"put_object got {outcome}; a GET returns {read_object(client, 'photos', 'last')}",
        )


run_case(find_violation)
