"""Every failure must be retried, and `create-target --replace` must lose nothing pending.

MinIO is restarted with TLS, so it answers 400 until the target is replaced with the https URL.
Objects are deleted in between. --control leaves MinIO stopped for that time instead.
"""

import subprocess
import time

import boto3
from sites import BUCKET, IS_CONTROL, Minio, Site, list_keys, run_case, wait_until_caught_up
from support import wait_until


def check_deletions(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    minio = stack.enter_context(Minio(directory / "minio", 17900))
    site.create_target(minio.endpoints[0], minio.credential)
    site.start_replication()
    keys = [f"photo-{number}" for number in range(20)]
    for key in keys:
        site.client.put_object(Bucket=BUCKET, Key=key, Body=b"private")
    wait_until_caught_up(site)
    assert len(list_keys(minio.client)) == len(keys)

    url = minio.endpoints[0].replace("http:", "https:")
    certificate = minio.directory / "certs/public.crt"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=minio"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    command += ["-keyout", certificate.with_name("private.key"), "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)

    def start_with_tls():
        minio.start_server()
        credentials = {
            "aws_access_key_id": minio.access_key,
            "aws_secret_access_key": minio.secret_key,
        }
        options = {"endpoint_url": url, "verify": str(certificate)}
        minio.client = boto3.client("s3", "us-east-1", **options, **credentials)
        wait_until(minio.is_ready)

    minio.stop_server()
    if not IS_CONTROL:
        start_with_tls()
    for key in keys:
        site.client.delete_object(Bucket=BUCKET, Key=key)
    time.sleep(3)
    site.create_target(url, minio.credential, "--replace", "--ca-file", certificate)
    if IS_CONTROL:
        time.sleep(1)
        start_with_tls()
    for _ in range(6):
        wait_until_caught_up(site)
    remaining_count, status = len(list_keys(minio.client)), site.get_status()
    feed = {
        x: status["feeds"][0][x] for x in ("is_caught_up", "skipped_count", "dead_letter_count")
    }
    return not remaining_count, (
        f"{remaining_count} of {len(keys)} deleted objects remain at MinIO, "
        f"health={status['health']}, {feed}"
    )


run_case(check_deletions)
