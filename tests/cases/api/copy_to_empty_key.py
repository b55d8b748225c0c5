"""A copy to an empty key must be refused, and not run as CreateBucket."""

from api_support import BUCKET, create_cluster, create_key, describe_response, list_keys
from case import run_case


def check_behaviour(directory, is_control):
    with create_cluster(directory) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="source", Body=b"photo")
        writer = create_key(cluster, "writer", "--read", BUCKET, "--write", BUCKET)
        key, headers = "copy" if is_control else "", {"x-amz-copy-source": f"{BUCKET}/source"}
        writer_result = describe_response(
            writer.send_request("PUT", f"/{BUCKET}/{key}", headers=headers)
        )
        admin_result = describe_response(
            cluster.send_request("PUT", f"/absent/{key}", headers=headers)
        )
        keys, buckets = (
            list_keys(client),
            [bucket["Name"] for bucket in client.list_buckets()["Buckets"]],
        )
        is_correct = (writer_result == "200") == (len(keys) == 2) and buckets == [BUCKET]
        return (
            is_correct,
            f"a copy to {key=} got {writer_result}, and {keys=}; one into an absent bucket "
            f"got {admin_result}, and {buckets=}",
        )


run_case(check_behaviour)
