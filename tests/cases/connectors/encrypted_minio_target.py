"""R1, R5: a MinIO bucket with default encryption must converge, and `compare` must pass.

One small and one multipart object are replicated to a bucket with SSE-KMS, or with --sse-s3 SSE-S3.
--control leaves the bucket unencrypted.
"""

import base64
import contextlib
import io
import os
import sys

from sites import (
    BUCKET,
    IS_CONTROL,
    Minio,
    Proxy,
    Site,
    read_body,
    run_case,
    wait_until_caught_up,
)
from support import MIB


def check_objects(directory, stack):
    source = stack.enter_context(Site(directory / "source", 17500))
    os.environ["MINIO_KMS_SECRET_KEY"] = f"test-key:{base64.b64encode(os.urandom(32)).decode()}"
    target = stack.enter_context(Minio(directory / "minio", 17900))
    if not IS_CONTROL:
        default = {"SSEAlgorithm": "AES256"}
        if "--sse-s3" not in sys.argv:
            default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": "test-key"}
        configuration = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
        target.client.put_bucket_encryption(
            Bucket=BUCKET, ServerSideEncryptionConfiguration=configuration
        )
    proxy = Proxy(target.endpoints[0])
    source.create_target(proxy.url, target.credential)
    source.start_replication()
    for _ in range(2):
        bodies = {"photo": os.urandom(1000), "video": os.urandom(9 * MIB)}
        for key, body in bodies.items():
            source.client.upload_fileobj(io.BytesIO(body), BUCKET, key)
        with contextlib.suppress(TimeoutError):
            wait_until_caught_up(source, timeout_seconds=12)
    stale_keys = [key for key, body in bodies.items() if read_body(target.client, key) != body]
    feed, differences = source.get_feed(), source.list_differences()
    is_right = feed["is_caught_up"] and not stale_keys and not differences
    description = (
        f"stale_keys={stale_keys} is_caught_up={feed['is_caught_up']} differences={differences} "
        f"error={feed['error'] or feed['dead_letter_reason']} "
        f"put_count={sum(method == 'PUT' for method, _, _ in proxy.log)}"
    )
    return is_right, description if is_right else f"FAIL: {description}"


run_case(check_objects)
