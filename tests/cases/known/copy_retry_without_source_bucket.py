"""boto3's retry of a committed copy must get its original outcome, also if the source bucket is
gone.

A proxy drops the first response. --control deletes the source object but keeps its bucket.
"""

import time

from botocore.exceptions import ClientError
from known_support import ResponseDroppingProxy, create_bucket
from recovery_cluster import IS_CONTROL, Cluster, get_error_code, put_objects, read_object, run_case


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        for bucket in "staging", "photos":
            create_bucket(client, bucket)
        put_objects(client, "staging", {"source": b"photo"})

        def delete_source():
            client.delete_object(Bucket="staging", Key="source")
            if not IS_CONTROL:
                client.delete_bucket(Bucket="staging")
            time.sleep(2)

        proxy = ResponseDroppingProxy(cluster.get_address("gateway-0", "s3"))
        proxy.drop_next_response(delete_source)
        try:
            proxy.create_client(cluster.credential).copy_object(
                Bucket="photos", Key="copy", CopySource="staging/source"
            )
            outcome = "200"
        except ClientError as error:
            outcome = get_error_code(error)
        assert proxy.drop_count == 1
        return (
            outcome != "200",
            f"copy_object got {outcome}; a GET returns {read_object(client, 'photos', 'copy')}",
        )


run_case(find_violation)
