"""A resent copy must name the source version that was copied.

The first attempt is slow, because its gateway is paused for a moment. Meanwhile the source is
overwritten, and a retry through the other gateway commits. Each response's
x-amz-copy-source-version-id must be the version whose bytes the destination has.
--control sends one attempt only.
"""

import hashlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from case import run_case
from support import MIB, Target


def check_behaviour(cluster, is_control):
    client = cluster.create_client(1, retries={"total_max_attempts": 5})
    client.create_bucket(Bucket="photos")
    client.put_bucket_versioning(Bucket="photos", VersioningConfiguration={"Status": "Enabled"})
    second_gateway = Target(cluster.endpoints[1:], cluster.access_key, cluster.secret_key)
    names = {None: None}

    def put_source(name, body):
        names[client.put_object(Bucket="photos", Key="source", Body=body)["VersionId"]] = name
        names[f'"{hashlib.md5(body).hexdigest()}"'] = name

    def send_copy(target):
        headers = {"x-amz-copy-source": "photos/source", "Idempotency-Key": "copy-1"}
        status, headers, body = target.send_request("PUT", "/photos/destination", None, headers)
        assert status == 200 and "x-amz-version-id" in headers, (status, body)
        return names[headers.get("x-amz-copy-source-version-id")]

    put_source("old", os.urandom(48 * MIB))
    cluster.send_request("HEAD", "/photos/source")
    reported, gateway = {}, cluster.list_nodes("gateway")[0]
    with ThreadPoolExecutor() as executor:
        first_attempt = executor.submit(send_copy, cluster)
        time.sleep(0.08)
        os.kill(gateway["pid"], signal.SIGSTOP)
        try:
            put_source("new", b"new content")
            if not is_control:
                reported["concurrent retry"] = send_copy(second_gateway)
        finally:
            os.kill(gateway["pid"], signal.SIGCONT)
        reported["first attempt"] = first_attempt.result()
    if not is_control:
        reported["later retry"] = send_copy(cluster)
    copied = names[client.head_object(Bucket="photos", Key="destination")["ETag"]]
    return set(reported.values()) == {
        copied
    }, f"the destination has the {copied} version; reported source versions: {reported}"


run_case(check_behaviour)
