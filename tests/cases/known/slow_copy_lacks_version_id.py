"""A successful copy into a versioned bucket must return its version ID, however long it takes.

The disks are limited to 20 MB/s during a copy of 64 MiB. --control copies 1 MiB. --cpp-sdk sends
that SDK's user agent, for which the response starts after 1.6 s instead of 26.6 s.
"""

import signal
import sys
import time

from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, put_objects, retry_request, run_case


def find_violation():
    with Cluster(role_keys={"storage": {"fault_injection": True}}) as cluster:
        client = cluster.create_cluster()
        create_bucket(client, is_versioned=True)
        put_objects(client, "photos", {"source": bytes((1 if IS_CONTROL else 64) << 20)})
        cluster.stop_nodes(*cluster.storage_names, signal_number=signal.SIGTERM)
        cluster.start_nodes(
            *cluster.storage_names, disk_bandwidth="5MB" if "--cpp-sdk" in sys.argv else "20MB"
        )
        time.sleep(3)
        if "--cpp-sdk" in sys.argv:
            client.meta.events.register(
                "before-send.s3.CopyObject",
                lambda request, **_: request.headers.update({"User-Agent": "aws-sdk-cpp/1.11.500"}),
            )
        started_at = time.monotonic()
        response = retry_request(
            lambda: client.copy_object(Bucket="photos", Key="copy", CopySource="photos/source")
        )
        identifiers = [response.get(name) for name in ("VersionId", "CopySourceVersionId")]
        expected = [
            client.head_object(Bucket="photos", Key=key)["VersionId"] for key in ("copy", "source")
        ]
        return (
            identifiers != expected,
            f"a copy of {time.monotonic() - started_at:.1f} s returned {identifiers}; "
            f"expected {expected}",
        )


run_case(find_violation)
