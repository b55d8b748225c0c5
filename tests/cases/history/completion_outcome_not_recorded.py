"""A completion that got 200 must get 200 again when it is resent with its request ID.

The upload was already completed by an earlier call with another ID, as when an application repeats
an SDK call after a timeout. --control omits that earlier call.
"""

from case import run_case


def check_behaviour(cluster, is_control):
    client = cluster.create_client(retries={"total_max_attempts": 5})
    client.create_bucket(Bucket="photos")
    upload_id = client.create_multipart_upload(Bucket="photos", Key="key")["UploadId"]
    etag = client.upload_part(
        Bucket="photos", Key="key", UploadId=upload_id, PartNumber=1, Body=b"part"
    )["ETag"]
    body = (
        f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        "</CompleteMultipartUpload>"
    )

    def complete_upload(request_id):
        return cluster.send_request(
            "POST", f"/photos/key?uploadId={upload_id}", body, {"Idempotency-Key": request_id}
        )[0]

    assert is_control or complete_upload("earlier-call") == 200
    original_status = complete_upload("call")
    client.put_object(Bucket="photos", Key="key", Body=b"newer")
    resent_status = complete_upload("call")
    return (
        original_status == resent_status,
        f"original_status={original_status} resent_status={resent_status}",
    )


run_case(check_behaviour)
