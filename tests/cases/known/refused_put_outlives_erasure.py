"""A receipt must not say `erased` while nodes hold a PUT that failed before the pass started.

An erased PUT of 9 MiB is resent in the state `removed`. After its first chunk, two of three index
nodes pause for 7 s, so it gets SlowDown. Its gateway stays up. With --control, no node pauses.
"""

import http.client
import json
import os
import signal
import time
from urllib.parse import urlsplit

from case import run_case
from support import MIB, Cluster, wait_until

NAME = "name-of-the-erased-object"
PATH = f"/photos/users/42/{NAME}"


def check_erasure(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client, body = cluster.create_client(), os.urandom(9 * MIB)
        headers = {"Idempotency-Key": "1"}
        client.create_bucket(Bucket="photos")
        assert cluster.send_request("PUT", PATH, body, headers)[0] == 200
        arguments = ("admin", "erase", "photos/users/42/", "--no-wait")
        erasure_id = json.loads(cluster.run_command(*arguments).stdout)["id"]

        def get_state():
            result = cluster.run_command("admin", "get-erasure", erasure_id)
            return json.loads(result.stdout)["state"]

        wait_until(lambda: get_state() != "removing")
        connection = http.client.HTTPConnection(urlsplit(cluster.endpoints[0]).netloc)
        headers = cluster.sign_headers("PUT", PATH, headers) | {"Content-Length": str(len(body))}
        connection.request("PUT", PATH, body[: 6 * MIB], headers)
        time.sleep(1)
        paused_nodes = [] if is_control else cluster.list_nodes("index")[:2]
        for node in paused_nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        resume_time = time.monotonic() + 7
        connection.send(body[6 * MIB :])
        status = connection.getresponse().status
        time.sleep(max(0, resume_time - time.monotonic()))
        for node in paused_nodes:
            os.kill(node["pid"], signal.SIGCONT)
        time.sleep(10)
        assert get_state() == "removed", "the pass must start after the PUT has ended"
        cluster.run_command("admin", "erase", "photos/absent/").check_returncode()
        wait_until(lambda: get_state() == "erased")
        key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
        paths = [
            path
            for path in cluster.directory.glob("storage-*/**/*.group")
            if NAME.encode() in path.read_bytes()
        ]
        description = f"{status=}; at `erased`, {key_count=}, and {len(paths)} files hold the name"
        return bool(key_count) or not paths, description


run_case(check_erasure)
