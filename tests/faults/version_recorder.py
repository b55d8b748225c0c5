"""Records a versioned bucket's requests, its events and its replica, for `groupstore check`."""

import contextlib
import hashlib
import json
import os
import random
import re
import threading
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from operation_recorder import RETRYABLE_CODES, RequestSender, create_state, read_clock_us

from feed.webhook_receiver import WebhookReceiver, set_rules
from local_cluster import wait_until
from s3_clients import create_client, set_versioning

BUCKET = "versioned"
KEYS = [f"key-{letter}" for letter in "abcdefghijklmnop"]
CLIENT_COUNT = 6
# Replicated, erasure-coded, and two chunks.
SIZES = [3000] * 30 + [200 << 10] * 10 + [5 << 20]
REJECTION_CODES = {"NoSuchKey", "NoSuchVersion", "MethodNotAllowed"}


def create_addition(version_id, content):
    return {"Add": {"id": version_id, "content": content}}


def compute_state(body):
    return create_state(hashlib.md5(body).hexdigest(), len(body))


def keep_document(http_response, parsed, **_):
    """boto3 returns versions and delete markers apart, which loses their order."""
    parsed["Document"] = http_response.text


def parse_versions(response):
    """Returns a listing's versions and delete markers, from the latest down."""
    assert not response["IsTruncated"]
    contents = {
        version["VersionId"]: create_state(version["ETag"], version["Size"])
        for version in response.get("Versions", [])
    }
    version_ids = re.findall("<VersionId>(.*?)<", response["Document"])
    return [{"id": item, "content": contents.get(item, "Absent")} for item in version_ids]


def parse_event(record):
    item = record["s3"]["object"]
    if record["eventName"] == "ObjectRemoved:Delete":
        return {"Remove": item["versionId"]}
    content = create_state(item["eTag"], item["size"]) if "eTag" in item else "Absent"
    return create_addition(item["versionId"], content)


class VersionRecorder(RequestSender):
    """`site` is a second cluster. Its bucket keeps versions, and so every state that it had."""

    def __init__(self, cluster, site):
        super().__init__(cluster)
        self.cluster, self.site, self.site_client = cluster, site, create_client(site)
        kinds = "writes", "reads", "deliveries", "replica_states"
        self.histories = {key: {kind: [] for kind in kinds} for key in KEYS}
        self.version_ids = defaultdict(list)
        self.sent_writes = []
        for client in [*self.clients, self.site_client]:
            client.meta.events.register("after-call.s3.ListObjectVersions", keep_document)

    @contextlib.contextmanager
    def subscribe_targets(self):
        """Creates both buckets, and receives events until the block ends."""
        client = create_client(self.cluster)
        for owner in client, self.site_client:
            owner.create_bucket(Bucket=BUCKET)
            set_versioning(owner, BUCKET, "Enabled")
        credential_file = self.site.directory / "credential.json"
        fields = "access_key", "secret_key"
        credential_file.write_text(json.dumps({name: self.site.manifest[name] for name in fields}))
        options = [f"--s3-endpoint={self.site.manifest['endpoints'][0]}"]
        options += [f"--credential-file={credential_file}"]
        self.cluster.check_output("admin", "create-target", "site", *options)
        self.cluster.check_output("admin", "replicate", BUCKET, "--target=site")
        with WebhookReceiver(self.record_delivery) as receiver:
            url = f"--webhook={receiver.url}"
            self.cluster.check_output("admin", "create-target", receiver.name, url)
            rule = receiver.create_rule("s3:ObjectCreated:*", "s3:ObjectRemoved:*")
            set_rules(client, BUCKET, rule)
            yield

    def record_delivery(self, record):
        item = record["s3"]["object"]
        delivery = {"sequencer": int(item["sequencer"], 16), "change": parse_event(record)}
        self.histories[item["key"]]["deliveries"].append(delivery | {"time_us": read_clock_us()})

    def write_key(self, operation, key, describe_change, **arguments):
        """`describe_change` converts a successful response to the checker's `VersionChange`."""
        write, request_id = {"start_us": read_clock_us(), "answers": []}, str(uuid.uuid4())

        def send_attempt():
            response, code, interval = self.send_request(
                operation, request_id, REJECTION_CODES, Bucket=BUCKET, Key=key, **arguments
            )
            if code not in RETRYABLE_CODES:
                change = response and describe_change(response)
                write["answers"].append({"end_us": interval["end_us"], "change": change})
                self.version_ids[key] += [response["VersionId"]] if response else []
            return write["answers"]

        self.histories[key]["writes"].append(write)
        self.sent_writes.append((write, send_attempt))
        send_attempt()

    def put_version(self, key):
        body = os.urandom(random.choice(SIZES))

        def describe_change(response):
            return create_addition(response["VersionId"], compute_state(body))

        self.write_key("put_object", key, describe_change, Body=body)

    def add_marker(self, key):
        self.write_key(
            "delete_object", key, lambda response: create_addition(response["VersionId"], "Absent")
        )

    def choose_version_id(self, key):
        """Prefers the newest, whose removal makes another version current."""
        version_ids = self.version_ids[key][-random.choice([1, 3, 100]) :]
        return random.choice(version_ids) if version_ids else "null"

    def remove_version(self, key):
        version_id = self.choose_version_id(key)
        self.write_key("delete_object", key, lambda _: {"Remove": version_id}, VersionId=version_id)

    def resend_write(self, _key):
        if self.sent_writes:
            _, send_attempt = random.choice(self.sent_writes[-200:])
            send_attempt()

    def read_version(self, key, version_id=None):
        """Returns whether the GET got an answer."""
        version_id = version_id or self.choose_version_id(key)
        response, code, interval = self.send_request(
            "get_object", None, REJECTION_CODES, Bucket=BUCKET, Key=key, VersionId=version_id
        )
        if code in RETRYABLE_CODES:
            return False
        content = compute_state(response["Body"]) if response else None
        if code == "MethodNotAllowed":
            content = "Absent"
        observation = {"Version": {"id": version_id, "content": content}}
        self.histories[key]["reads"].append({"interval": interval, "observation": observation})
        return True

    def list_versions(self, key):
        """Returns the version IDs, or `None` if the listing got no answer."""
        response, _, interval = self.send_request("list_object_versions", Bucket=BUCKET, Prefix=key)
        if not response:
            return None
        versions = parse_versions(response)
        read = {"interval": interval, "observation": {"Listing": versions}}
        self.histories[key]["reads"].append(read)
        return [version["id"] for version in versions]

    @contextlib.contextmanager
    def run_clients(self):
        is_stopped = threading.Event()
        operations = [self.put_version, self.remove_version, self.read_version] * 2
        operations += [self.add_marker, self.resend_write, self.list_versions]

        def run_client():
            while not is_stopped.wait(random.uniform(0, 0.1)):
                random.choice(operations)(random.choice(KEYS))

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(run_client) for _ in range(CLIENT_COUNT)]
            try:
                yield
            finally:
                is_stopped.set()
                for future in futures:
                    future.result()

    def is_caught_up(self):
        subscriptions = self.cluster.get_status()["feeds"]
        return len(subscriptions) >= 2 and all(item["is_caught_up"] for item in subscriptions)

    def sweep_key(self, key):
        version_ids = self.list_versions(key)
        return version_ids is not None and all(self.read_version(key, x) for x in version_ids)

    def complete_history(self):
        """Decides every write, waits for the targets, reads every version, and returns all that."""
        for write, send_attempt in self.sent_writes:
            if not write["answers"]:
                wait_until(send_attempt)
        wait_until(self.is_caught_up)
        for key, history in self.histories.items():
            replicas = parse_versions(
                self.site_client.list_object_versions(Bucket=BUCKET, Prefix=key)
            )
            states = [{"time_us": 0, "content": version["content"]} for version in replicas]
            history["replica_states"] = states[::-1]
            wait_until(lambda key=key: self.sweep_key(key))
        return {"keys": {}, "versioned_keys": self.histories}
