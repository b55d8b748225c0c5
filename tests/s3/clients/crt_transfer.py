"""Usage: ENDPOINT PATH SOURCE_FILE COPY_FILE. Uploads and downloads with the AWS CRT client."""

import os
import sys
import uuid
from urllib.parse import urlsplit

from awscrt import auth, http, s3

endpoint, path, source_file, copy_file = sys.argv[1:]
credentials = auth.AwsCredentialsProvider.new_static(
    os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
)
client = s3.S3Client(
    region=os.environ["AWS_REGION"],
    tls_mode=s3.S3RequestTlsMode.DISABLED,
    credential_provider=credentials,
    throughput_target_gbps=1,
    part_size=8 << 20,
    multipart_upload_threshold=8 << 20,
)


def run_transfer(request_type, method, headers, **files):
    # The AWS CLI serializes one request with botocore, and the CRT copies its headers to each step.
    headers |= {
        "Host": urlsplit(endpoint).netloc,
        "amz-sdk-invocation-id": str(uuid.uuid4()),
        "amz-sdk-request": "attempt=1",
    }
    request = http.HttpRequest(method, path, http.HttpHeaders(headers.items()))
    client.make_request(type=request_type, request=request, **files).finished_future.result()


length = {"Content-Length": str(os.path.getsize(source_file))}
run_transfer(s3.S3RequestType.PUT_OBJECT, "PUT", length, send_filepath=source_file)
run_transfer(s3.S3RequestType.GET_OBJECT, "GET", {}, recv_filepath=copy_file)
