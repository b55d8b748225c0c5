"""An upload that has no part yet must not publish later objects after BlockPublicAcls is set."""

import time

import requests
from api_support import BUCKET, create_cluster, create_forwarded_client, create_key, get_error_code
from case import run_case

CUSTOMER_KEY = {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}


def set_blocks(client):
    client.put_public_access_block(
        Bucket=BUCKET, PublicAccessBlockConfiguration={"BlockPublicAcls": True}
    )
    rule = {
        "ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"},
        "BlockedEncryptionTypes": {"EncryptionType": ["SSE-C"]},
    }
    client.put_bucket_encryption(Bucket=BUCKET, ServerSideEncryptionConfiguration={"Rules": [rule]})
    time.sleep(5)


def check_behaviour(directory, is_control):
    with create_cluster(directory, gateway_arguments="--allow-public-acls") as cluster:
        admin = cluster.create_client()
        admin.create_bucket(Bucket=BUCKET)
        writer = create_forwarded_client(
            create_key(cluster, "writer", "--read", BUCKET, "--write", BUCKET)
        )
        public, encrypted = ({"Bucket": BUCKET, "Key": key} for key in ("public", "encrypted"))
        if is_control:
            set_blocks(admin)
            codes = [
                get_error_code(writer.create_multipart_upload, **upload)
                for upload in (public | {"ACL": "public-read"}, encrypted | CUSTOMER_KEY)
            ]
            return codes == [
                "AccessDenied"
            ] * 2, f"uploads that are created after the blocks got {codes}"
        public["UploadId"] = writer.create_multipart_upload(**public, ACL="public-read")["UploadId"]
        encrypted["UploadId"] = writer.create_multipart_upload(**encrypted, **CUSTOMER_KEY)[
            "UploadId"
        ]
        encrypted_etag = writer.upload_part(
            **encrypted, **CUSTOMER_KEY, PartNumber=1, Body=b"photo"
        )["ETag"]
        set_blocks(admin)
        later_etag = admin.put_object(
            Bucket=BUCKET, Key="private", Body=b"written after the block"
        )["ETag"]
        get_error_code(
            writer.upload_part_copy, **public, PartNumber=1, CopySource=f"{BUCKET}/private"
        )
        part_code = get_error_code(
            writer.upload_part, **encrypted, **CUSTOMER_KEY, PartNumber=2, Body=b"photo"
        )
        codes = [
            get_error_code(
                writer.complete_multipart_upload,
                **upload,
                MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]},
            )
            or 200
            for upload, etag in ((public, later_etag), (encrypted | CUSTOMER_KEY, encrypted_etag))
        ]
        response = requests.get(f"{cluster.endpoints[0]}/{BUCKET}/public", timeout=10)
        return (
            200 not in codes,
            f"the public and the SSE-C completion got {codes} (an SSE-C part: {part_code}); "
            f"anonymous GET: {response.status_code} {response.text[:23]!r}",
        )


run_case(check_behaviour)
