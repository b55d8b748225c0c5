"""`mc cp` must not fail with NoSuchUpload for an upload that its own first completion committed.

The index nodes' syncs take 2.2 s, for 1 s from the first CompleteMultipartUpload. The proxy only
observes the requests. With --concurrent there is no fault: two identical completions race.
"""

import os
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from api_support import BUCKET, create_cluster, describe_response, run_admin
from case import run_case
from sites import Proxy, read_body
from support import MIB


def set_index_sync_latency(cluster, latency_ms):
    with ThreadPoolExecutor() as pool:
        list(
            pool.map(
                lambda node: run_admin(
                    cluster, "set-sync-latency", latency_ms, "--node", node["name"]
                ),
                cluster.list_nodes("index"),
            )
        )


def check_concurrent_completions(cluster, client, is_control):
    counts = Counter()
    for index in range(100):
        upload = {"Bucket": BUCKET, "Key": f"video-{index}"}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        etag = client.upload_part(**upload, PartNumber=1, Body=b"video")["ETag"]
        document = (
            f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
            "</CompleteMultipartUpload>"
        )
        path, headers = (
            f"/{BUCKET}/video-{index}?uploadId={upload['UploadId']}",
            {"If-None-Match": "*"} if index % 2 else {},
        )
        with ThreadPoolExecutor(1 if is_control else 2) as pool:
            counts.update(
                pool.map(
                    lambda _, path=path, document=document, headers=headers: describe_response(
                        cluster.send_request("POST", path, document.encode(), headers)
                    ),
                    range(2),
                )
            )
    return set(counts) == {"200"}, f"100 pairs of completions: {dict(counts)}"


def check_behaviour(directory, is_control):
    with create_cluster(directory, "--fault-injection") as cluster:
        client = cluster.create_client(retries={"total_max_attempts": 6})
        client.create_bucket(Bucket=BUCKET)
        if "--concurrent" in sys.argv:
            return check_concurrent_completions(cluster, client, is_control)
        proxy, has_fault_started = Proxy(cluster.endpoints[0]), threading.Event()

        def inject_fault(method, path):
            if (
                method == "POST"
                and "uploadId" in path
                and not is_control
                and not has_fault_started.is_set()
            ):
                has_fault_started.set()
                set_index_sync_latency(cluster, "2200")
                threading.Timer(1, set_index_sync_latency, (cluster, "0")).start()

        proxy.on_request = inject_fault
        body = os.urandom(20 * MIB)
        (directory / "video").write_bytes(body)
        environment = os.environ | {
            "MC_HOST_store": proxy.url.replace(
                "//", f"//{cluster.access_key}:{cluster.secret_key}@"
            )
        }
        command = [
            "mc",
            "--config-dir",
            directory / "mc",
            "--quiet",
            "cp",
            directory / "video",
            f"store/{BUCKET}/video",
        ]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=60
        )
        statuses = [
            status for method, path, status in proxy.log if method == "POST" and "uploadId" in path
        ]
        if not statuses:
            raise RuntimeError(f"mc sent no completion: {result.stderr}")
        is_stored = read_body(client, "video") == body
        return (
            (result.returncode == 0) == is_stored,
            f"completions got {statuses}; mc exited with {result.returncode} "
            f"{result.stderr.strip()[-70:]!r}; {is_stored=}",
        )


run_case(check_behaviour)
