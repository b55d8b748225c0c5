"""A webhook's dead letter is retried every 30 s at most.

The receiver answers 400 to 600 events of one shard. --control has 50 such events.
"""

import collections
import http.server
import json
import threading
import time

from sites import BUCKET, IS_CONTROL, Site, run_case
from support import wait_until

attempt_times = collections.defaultdict(list)


class Receiver(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        for record in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]:
            attempt_times[record["s3"]["object"]["key"]].append(time.monotonic())
        self.send_response(400)
        self.end_headers()


def check_interval(directory, stack):
    site = stack.enter_context(Site(directory / "first", 17500, shard_count=1))
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 17950), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    site.run_admin("create-target", "hook", "--webhook", "http://127.0.0.1:17950/")
    rule = {"QueueArn": "arn:groupstore:target:::hook", "Events": ["s3:ObjectCreated:*"]}
    site.client.put_bucket_notification_configuration(
        Bucket=BUCKET, NotificationConfiguration={"QueueConfigurations": [rule]}
    )
    for number in range(50 if IS_CONTROL else 600):
        site.client.put_object(Bucket=BUCKET, Key=f"photo-{number}", Body=b"")
    wait_until(lambda: site.get_feed()["dead_letter_count"])
    time.sleep(120)
    series = [[*times, time.monotonic()] for times in list(attempt_times.values())]
    interval_seconds = max(
        later - earlier
        for times in series
        for earlier, later in zip(times, times[1:], strict=False)
    )
    count = site.get_feed()["dead_letter_count"]
    return (
        interval_seconds < 45,
        f"with {count} dead letters the longest interval was {interval_seconds:.0f} s, "
        "expected about 30",
    )


run_case(check_interval)
