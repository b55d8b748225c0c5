"""The C++ SDK's retry of a bucket setting gets the original success if nothing has changed since
(G8).

Sends each change twice with the SDK's headers, as after a lost response. Then enables
versioning while a shard is paused, which gets 503, and retries. --control uses another SDK's
user agent.
"""

import signal
import time
import uuid

from harness import Cluster, run_case

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
DOCUMENTS = {
    "tagging": b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>",
    "notification": b"<NotificationConfiguration/>",
}


def check_retries(is_control):
    options = ["--shards=4", "--index-replicas=1"]
    with Cluster(gateway_count=1, init_arguments=options) as cluster:
        cluster.store_objects(["/photos"], None)

        def send_attempt(name, document, invocation_id, attempt):
            headers = {
                "user-agent": "Boto3" if is_control else "aws-sdk-cpp/1.11.587",
                "amz-sdk-invocation-id": invocation_id,
                "amz-sdk-request": f"attempt={attempt}",
            }
            return cluster.send_request("PUT", "/photos", document, {name: ""}, headers)[0]

        statuses = {}
        for name, document in DOCUMENTS.items():
            invocation_id = str(uuid.uuid4()).upper()
            statuses[name] = [send_attempt(name, document, invocation_id, n) for n in (1, 2)]
        groups = cluster.get_status()["groups"]
        names = {group["leader"] for group in groups} - {groups[0]["leader"]}
        node = next(node for node in cluster.index_nodes if node.name in names)
        node.process.send_signal(signal.SIGSTOP)
        statuses["versioning"] = [send_attempt("versioning", VERSIONING, "A", 1)]
        node.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        statuses["versioning"].append(send_attempt("versioning", VERSIONING, "A", 2))
        return all(
            last in (200, 204) for _, last in statuses.values()
        ), f"attempts 1 and 2: {statuses}"


run_case(check_retries)
