"""boto3's retry of a committed bucket operation must not undo a later, acknowledged one.

A proxy drops the first response, and another client acts before the retry. --control drops nothing.
"""

from botocore.exceptions import ClientError
from known_support import ResponseDroppingProxy, create_bucket
from recovery_cluster import (
    IS_CONTROL,
    Cluster,
    get_error_code,
    put_objects,
    retry_request,
    run_case,
)


def find_violation():
    with Cluster() as cluster:
        client = cluster.create_cluster()
        proxy = ResponseDroppingProxy(cluster.get_address("gateway-0", "s3"))
        proxied_client, upload, results = (
            proxy.create_client(cluster.credential),
            {"Bucket": "photos", "Key": "video"},
            {},
        )

        def run_requests(send_first, send_second):
            if not IS_CONTROL:
                proxy.drop_next_response(send_second)
            send_first()
            if IS_CONTROL:
                send_second()

        def recreate_bucket():
            create_bucket(client)
            upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
            retry_request(lambda: client.upload_part(**upload, PartNumber=1, Body=bytes(5 << 20)))

        create_bucket(client)
        run_requests(lambda: proxied_client.delete_bucket(Bucket="photos"), recreate_bucket)
        try:
            results["parts in the new bucket"] = len(client.list_parts(**upload)["Parts"])
        except ClientError as error:
            results["parts in the new bucket"] = get_error_code(error)

        def set_versioning(sender, status):
            sender.put_bucket_versioning(
                Bucket="albums", VersioningConfiguration={"Status": status}
            )

        create_bucket(client, "albums")
        run_requests(
            lambda: set_versioning(proxied_client, "Suspended"),
            lambda: set_versioning(client, "Enabled"),
        )
        for body in b"first", b"second":
            put_objects(client, "albums", {"photo": body})
        results["versions after enabling"] = len(
            client.list_object_versions(Bucket="albums")["Versions"]
        )
        return list(results.values()) != [1, 2], f"{results}; expected 1 and 2"


run_case(find_violation)
