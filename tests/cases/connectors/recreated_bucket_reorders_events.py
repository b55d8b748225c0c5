"""A key's events must first arrive in order.

While the webhook answers 503 for a few seconds, a key is written and deleted, its bucket is deleted
and created again with the same rule, and the key is written again. --control keeps the bucket.
"""

import http.server
import json
import threading
import time

from sites import BUCKET, IS_CONTROL, Site, run_case
from support import wait_until

events, is_available = [], threading.Event()


class Receiver(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        records = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]
        status = 200 if is_available.is_set() else 503
        events.extend(
            (x["s3"]["object"]["sequencer"], x["eventName"]) for x in records if status == 200
        )
        self.send_response(status)
        self.end_headers()


def check_order(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500))
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 17950), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    site.run_admin("create-target", "hook", "--webhook", "http://127.0.0.1:17950/")
    rule = {
        "QueueArn": "arn:groupstore:target:::hook",
        "Events": ["s3:ObjectCreated:*", "s3:ObjectRemoved:*"],
    }
    options = {"Bucket": BUCKET, "NotificationConfiguration": {"QueueConfigurations": [rule]}}
    site.client.put_bucket_notification_configuration(**options)
    site.client.put_object(Bucket=BUCKET, Key="photo", Body=b"old")
    site.client.delete_object(Bucket=BUCKET, Key="photo")
    time.sleep(7.5)
    if not IS_CONTROL:
        site.client.delete_bucket(Bucket=BUCKET)
        site.client.create_bucket(Bucket=BUCKET)
        site.client.put_bucket_notification_configuration(**options)
    is_available.set()
    site.client.put_object(Bucket=BUCKET, Key="photo", Body=b"new")
    wait_until(lambda: len(set(events)) == 3)
    arrivals = list(dict.fromkeys(events))
    return arrivals == sorted(arrivals), f"the key exists, and its events arrived as {arrivals}"


run_case(check_order)
