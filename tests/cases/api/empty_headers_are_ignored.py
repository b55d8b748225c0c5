"""A condition or a copy range with an empty value must be refused, and not ignored."""

from api_support import BUCKET, create_cluster, describe_response, list_keys
from case import run_case


def check_behaviour(directory, is_control):
    value = "invalid" if is_control else ""
    with create_cluster(directory) as cluster:
        client, results = cluster.create_client(), {}
        client.create_bucket(Bucket=BUCKET)
        for name in ("x-amz-if-match-size", "x-amz-if-match-last-modified-time"):
            client.put_object(Bucket=BUCKET, Key=name, Body=b"photo")
            results[name] = describe_response(
                cluster.send_request("DELETE", f"/{BUCKET}/{name}", headers={name: value})
            )
        remaining_count = len(list_keys(client))
        client.put_object(Bucket=BUCKET, Key="source", Body=b"photo")
        upload_id = client.create_multipart_upload(Bucket=BUCKET, Key="copy")["UploadId"]
        headers = {"x-amz-copy-source": f"{BUCKET}/source", "x-amz-copy-source-range": value}
        response = cluster.send_request(
            "PUT", f"/{BUCKET}/copy?partNumber=1&uploadId={upload_id}", headers=headers
        )
        results["x-amz-copy-source-range"] = describe_response(response)
        return all(
            result.startswith("4") for result in results.values()
        ), f"{results}; {remaining_count} of 2 objects remain"


run_case(check_behaviour)
