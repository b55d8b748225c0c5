"""A copy that got 400 for its source's SSE-C key must get 400 again when it is resent."""

from api_support import BUCKET, create_cluster, create_forwarded_client, describe_response
from case import run_case


def check_behaviour(directory, is_control):
    with create_cluster(directory) as cluster:
        client = create_forwarded_client(cluster)
        client.create_bucket(Bucket=BUCKET)
        # In the control, the first attempt is rejected because the source is absent.
        if not is_control:
            client.put_object(
                Bucket=BUCKET,
                Key="source",
                Body=b"source",
                SSECustomerAlgorithm="AES256",
                SSECustomerKey="k" * 32,
            )
        request = (
            "PUT",
            f"/{BUCKET}/photo",
            None,
            {"x-amz-copy-source": f"{BUCKET}/source", "Idempotency-Key": "copy-1"},
        )
        first_result = describe_response(cluster.send_request(*request))
        client.put_object(Bucket=BUCKET, Key="photo", Body=b"new")
        client.put_object(Bucket=BUCKET, Key="source", Body=b"source")
        second_result = describe_response(cluster.send_request(*request))
        body = client.get_object(Bucket=BUCKET, Key="photo")["Body"].read()
        return (
            first_result == second_result and body == b"new",
            f"the copy got {first_result}, and when resent {second_result}; the key has {body=}",
        )


run_case(check_behaviour)
