"""The dead letters of other keys must not delay an erasure.

A webhook refuses only the events under bad/. Eight erasures of such prefixes run with
--delivery-timeout=40s. A ninth covers a key whose events the webhook accepts.
--control starts seven.
"""

import json
import sys
import time
from pathlib import Path

from case import run_case
from support import Cluster, wait_until

sys.path += [str(Path(__file__).parents[3] / name) for name in ("tests/feed", "tests", "scripts")]
from webhook_receiver import WebhookReceiver, get_key, set_rules  # noqa: E402


def check_erasure(directory, is_control):
    arguments = "--storage-nodes=3", "--shards=4"
    with Cluster(directory / "cluster", *arguments) as cluster, WebhookReceiver() as receiver:

        def run_admin(*arguments):
            result = cluster.run_command("admin", *arguments)
            result.check_returncode()
            return result.stdout

        def request_erasure(prefix, *options):
            return json.loads(run_admin("erase", f"photos/{prefix}", "--no-wait", *options))["id"]

        def get_state(erasure_id):
            return json.loads(run_admin("get-erasure", erasure_id))["state"]

        receiver.is_refused = lambda x: any(get_key(r).startswith("bad/") for r in x["Records"])
        client = cluster.create_client(retries={"total_max_attempts": 5})
        client.create_bucket(Bucket="photos")
        run_admin("create-target", receiver.name, "--webhook", receiver.url)
        set_rules(
            client, "photos", receiver.create_rule("s3:ObjectCreated:*", "s3:ObjectRemoved:*")
        )
        prefixes = [f"bad/{index}/" for index in range(7 if is_control else 8)]
        for prefix in ["good/", *prefixes]:
            client.put_object(Bucket="photos", Key=f"{prefix}photo")
        listing = "list-dead-letters", "photos", "--target", receiver.name
        wait_until(lambda: len(run_admin(*listing).splitlines()) == len(prefixes))
        for prefix in prefixes:
            request_erasure(prefix, "--delivery-timeout=40s")
        time.sleep(2)
        start = time.monotonic()
        erasure_id = request_erasure("good/", "--delivery-timeout=1s")
        wait_until(lambda: get_state(erasure_id) != "removing")
        seconds = time.monotonic() - start
        names = [record["eventName"] for record in receiver.list_records()]
        return seconds < 15, f"good/ was `removing` for {seconds:.1f} s; received {names}"


run_case(check_erasure)
