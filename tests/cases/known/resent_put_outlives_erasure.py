"""A receipt must not say `erased` while storage nodes hold a PUT that stored no object.

By default, an erased PUT of 9 MiB is resent in the state `removed`, and is a duplicate.
With --running, such a PUT begins before the erasure, continues in that state, and fails.
With --running --unfinished, it continues in that state, and has not ended at the receipt.
With --control, neither happens.
"""

import http.client
import json
import os
import sys
import time
from urllib.parse import urlsplit

from case import run_case
from support import MIB, Cluster, wait_until

NAME = "name-of-the-erased-object"
PATH = f"/photos/users/42/{NAME}"


def check_erasure(directory, is_control):
    with Cluster(directory / "cluster", "--storage-nodes=3", "--shards=4") as cluster:
        client, body, headers = (
            cluster.create_client(),
            os.urandom(9 * MIB),
            {"Idempotency-Key": "1"},
        )
        client.create_bucket(Bucket="photos")
        if is_running := "--running" in sys.argv:
            connection = http.client.HTTPConnection(urlsplit(cluster.endpoints[0]).netloc)
            signed_headers = cluster.sign_headers("PUT", PATH) | {"Content-Length": str(len(body))}
            connection.request("PUT", PATH, body[: 6 * MIB], signed_headers)
            time.sleep(1)
        else:
            assert cluster.send_request("PUT", PATH, body, headers)[0] == 200
        arguments = ("admin", "erase", "photos/users/42/", "--no-wait")
        erasure_id = json.loads(cluster.run_command(*arguments).stdout)["id"]

        def get_state():
            return json.loads(cluster.run_command("admin", "get-erasure", erasure_id).stdout)[
                "state"
            ]

        wait_until(lambda: get_state() != "removing")
        outcome = None
        if "--unfinished" in sys.argv and not is_control:
            connection.send(body[6 * MIB : -1])
            time.sleep(1)
        elif is_running and not is_control:
            connection.send(body[6 * MIB :])
            response = connection.getresponse()
            outcome = response.status, response.read()[38:200]
        elif not is_control:
            outcome = cluster.send_request("PUT", PATH, body, headers)[0]
        assert get_state() == "removed", "the pass must start after the PUT has ended"
        # This starts the pass that both erasures share.
        cluster.run_command("admin", "erase", "photos/absent/").check_returncode()
        wait_until(lambda: get_state() == "erased")
        key_count = client.list_objects_v2(Bucket="photos")["KeyCount"]
        paths = [
            path
            for path in cluster.directory.glob("storage-*/**/*.group")
            if NAME.encode() in path.read_bytes()
        ]
        description = f"{outcome=}; at `erased`, {key_count=}, and {len(paths)} files hold the name"
        return bool(key_count) or not paths, description


run_case(check_erasure)
