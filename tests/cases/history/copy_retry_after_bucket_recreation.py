"""A copy within a just re-created bucket must get its original response through another gateway.

The copy's own source bucket is never deleted. --control waits 2 s after the re-creation.
"""

import time

from case import run_case
from support import Target


def check_behaviour(cluster, is_control):
    client, results = cluster.create_client(retries={"total_max_attempts": 5}), []
    second_gateway = Target(cluster.endpoints[1:], cluster.access_key, cluster.secret_key)
    for bucket in (f"photos-{index}" for index in range(5)):
        client.create_bucket(Bucket=bucket)
        second_gateway.send_request("GET", f"/{bucket}")
        client.delete_bucket(Bucket=bucket)
        client.create_bucket(Bucket=bucket)
        time.sleep(2 * is_control)
        client.put_object(Bucket=bucket, Key="source", Body=b"photo")
        headers = {"x-amz-copy-source": f"{bucket}/source", "Idempotency-Key": "copy-1"}
        assert cluster.send_request("PUT", f"/{bucket}/copy", None, headers)[0] == 200
        client.put_object(Bucket=bucket, Key="copy", Body=b"newer")
        status, _, body = second_gateway.send_request("PUT", f"/{bucket}/copy", None, headers)
        results.append(
            f"{status} {body.partition(b'<Code>')[2].partition(b'<')[0].decode()}".strip()
        )
    return set(results) == {"200"}, f"responses to the retries: {results}"


run_case(check_behaviour)
