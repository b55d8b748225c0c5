"""One index node of three restarts with a clock that is one hour fast, while another is down. A key
is written, the clock is corrected, and the bucket is re-created. The key's sequencers must rise.

With --one-node that node is the only one, so nothing corrects its time.
--control uses a correct clock.
"""

import http.server
import json
import signal
import sys
import threading
import time
from pathlib import Path

from case import run_case
from recovery_cluster import retry_request
from support import Cluster, wait_until

RECORDS = []
RULE = {"QueueArn": "arn:groupstore:target:::hook", "Events": ["s3:ObjectCreated:*"]}
KEYS = [f"photo-{index}" for index in range(20)]
NODE_OPTIONS = ["--index-nodes=1", "--index-replicas=1"] if "--one-node" in sys.argv else []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        RECORDS.extend(json.loads(self.rfile.read(int(self.headers["content-length"])))["Records"])
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def run_bucket_cycle(client, body):
    """Creates, fills and deletes the bucket. Returns the sequencer of each key's PUT."""

    def get_sequencers():
        items = [record["s3"]["object"] for record in RECORDS]
        return {item["key"]: item["sequencer"] for item in items if item["size"] == len(body)}

    retry_request(lambda: client.create_bucket(Bucket="photos"))
    rules = {"NotificationConfiguration": {"QueueConfigurations": [RULE]}}
    retry_request(lambda: client.put_bucket_notification_configuration(Bucket="photos", **rules))
    for key in KEYS:
        retry_request(lambda key=key: client.put_object(Bucket="photos", Key=key, Body=body))
        retry_request(lambda key=key: client.delete_object(Bucket="photos", Key=key))
    wait_until(lambda: len(get_sequencers()) == len(KEYS))
    retry_request(lambda: client.delete_bucket(Bucket="photos"))
    return get_sequencers()


def check_sequencers(directory, is_control):
    def restart_node(node, variables=None):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node, variables)
        time.sleep(8)

    (library,) = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    offset = "+0" if is_control else "+1h"
    variables = {"LD_PRELOAD": str(library), "FAKETIME": offset, "DONT_FAKE_MONOTONIC": "1"}
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with Cluster(
        directory / "cluster", "--storage-nodes=3", "--shards=8", *NODE_OPTIONS
    ) as cluster:
        url = f"http://127.0.0.1:{server.server_port}/"
        cluster.run_command("admin", "create-target", "hook", f"--webhook={url}")
        fast_node, *other_nodes = cluster.list_nodes("index")
        for absent_node in other_nodes[:1]:
            cluster.stop_node(absent_node, signal.SIGTERM)
        restart_node(fast_node, variables)
        first = run_bucket_cycle(cluster.create_client(), b"old")
        for absent_node in other_nodes[:1]:
            cluster.start_node(absent_node)
        time.sleep(3)
        restart_node(fast_node)
        second = run_bucket_cycle(cluster.create_client(), b"newer")
        pairs = [(first[key], second[key]) for key in KEYS if second[key] <= first[key]]
        return not pairs, f"{len(pairs)} of {len(KEYS)} keys have a falling sequencer: {pairs[:1]}"


run_case(check_sequencers)
