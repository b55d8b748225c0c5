"""An UndeleteObjects that is resent with its Idempotency-Key must not replace a newer PUT."""

import json
import time
from datetime import UTC, datetime

from api_support import BUCKET, create_cluster
from case import run_case


def check_behaviour(directory, is_control):
    with create_cluster(directory) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        version_id = client.put_object(Bucket=BUCKET, Key="user/photo", Body=b"old")["VersionId"]
        time.sleep(2)
        document = json.dumps(
            {"prefix": "user/", "at": datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")}
        )
        time.sleep(2)
        client.delete_object(Bucket=BUCKET, Key="user/photo")
        headers = {"Idempotency-Key": "restore-1"}
        request = ("POST", f"/{BUCKET}?undelete", document.encode(), headers)
        if is_control:
            request = (
                "PUT",
                f"/{BUCKET}/user/photo",
                None,
                headers | {"x-amz-copy-source": f"{BUCKET}/user/photo?versionId={version_id}"},
            )
        first_status, _, first_body = cluster.send_request(*request)
        if first_status != 200:
            raise RuntimeError(f"the first attempt got {first_status} {first_body}")
        client.put_object(Bucket=BUCKET, Key="user/photo", Body=b"new")
        second_status = cluster.send_request(*request)[0]
        body = client.get_object(Bucket=BUCKET, Key="user/photo")["Body"].read()
        version_count = len(client.list_object_versions(Bucket=BUCKET)["Versions"])
        return (
            body == b"new",
            f"the resent request got {second_status}; the key has {body=} and {version_count=}",
        )


run_case(check_behaviour)
