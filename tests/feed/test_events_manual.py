"""The commands, tables and rules of docs/events.md that the other tests do not cover."""

import json
import os
import re
import signal
import ssl
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest
import urllib3
from feed_cluster import FeedCluster
from watch_command import start_watch
from webhook_receiver import WebhookReceiver, get_key, set_rules

from local_cluster import BINARY, create_certificate, wait_until
from s3_clients import expect_error, list_keys, set_versioning

MANUAL = (Path(__file__).parents[2] / "docs/events.md").read_text()
SETUP_SCRIPT, WATCH_SCRIPT = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
CREATED = "s3:ObjectCreated:*"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FeedCluster(tmp_path_factory.mktemp("events-manual")) as running:
        running.create_bucket("photos")
        yield running


@pytest.fixture
def environment(cluster, tmp_path):
    """Points `groupstore` and `aws` at the cluster, and at nothing else."""
    (tmp_path / "groupstore").symlink_to(BINARY)
    key = cluster.read_json("admin", "create-key", tmp_path.name, "--admin")
    return {
        "PATH": f"{tmp_path}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "HOME": str(tmp_path),
        "GROUPSTORE_CLUSTER": str(cluster.directory),
        "AWS_ENDPOINT_URL": cluster.manifest["endpoints"][0],
        "AWS_DEFAULT_REGION": cluster.manifest["region"],
        "AWS_ACCESS_KEY_ID": key["access_key"],
        "AWS_SECRET_ACCESS_KEY": key["secret_key"],
        "AWS_EC2_METADATA_DISABLED": "true",
    }


def test_the_first_example_sends_new_jpegs_over_https(cluster, client, environment, tmp_path):
    certificate_file, key_file = create_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file, key_file)
    receiver = WebhookReceiver(authorization="Bearer token")
    receiver.socket = context.wrap_socket(receiver.socket, server_side=True)
    receiver.name, receiver.url = "thumbnails", receiver.url.replace("http:", "https:")
    script, url_count = re.subn(r"https?://\S+", receiver.url, SETUP_SCRIPT)
    assert url_count == 1
    (tmp_path / "token.txt").write_text("Bearer token\n")
    with receiver:
        subprocess.run(["sh", "-ec", script], env=environment, cwd=tmp_path, check=True)
        for key in "uploads/my cat.jpg", "uploads/notes.txt":
            client.put_object(Bucket="photos", Key=key, Body=bytes(204800))
        cluster.wait_for_feed("photos", lambda feed: "certificate" in str(feed["error"]))
        options = f"--authorization-file={tmp_path / 'token.txt'}", f"--ca-file={certificate_file}"
        receiver.create_target(cluster, *options, "--replace")
        cluster.wait_until_caught_up("photos")
    (record,) = receiver.list_records()
    (example,) = json.loads(re.findall(r"```json\n(.*?)```", MANUAL, re.DOTALL)[0])["Records"]
    example["eventTime"] = record["eventTime"]
    example["s3"]["object"] |= {
        name: record["s3"]["object"][name] for name in ["eTag", "sequencer"]
    }
    del record["s3"]["bucket"]["ownerIdentity"]
    assert record.items() >= example.items()
    set_rules(client, "photos")


def test_the_watch_example_continues_its_file(client, environment, tmp_path):
    @contextmanager
    def run_watch(command):
        options = {"env": environment, "cwd": tmp_path, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(["sh", "-c", f"exec {command}"], **options) as watch:
            try:
                assert any(line.startswith("Watching") for line in watch.stderr)
                yield
            finally:
                watch.send_signal(signal.SIGTERM)

    def list_watched_keys():
        lines = (tmp_path / "events.jsonl").read_text().splitlines()
        return [json.loads(line)["key"] for line in lines]

    first_command, second_command = WATCH_SCRIPT.splitlines()
    with run_watch(first_command):
        client.put_object(Bucket="photos", Key="first")
        wait_until(list_watched_keys)
    client.put_object(Bucket="photos", Key="second")
    with run_watch(second_command):
        wait_until(lambda: len(list_watched_keys()) > 1)
    assert list_watched_keys() == ["first", "second"]


def test_a_cursor_that_is_older_than_keep_gets_a_gap(cluster, client):
    def read_first_event():
        with start_watch(cluster, bucket, "--keep=1s", "--cursor", cursor) as read_line:
            return read_line()["event"]

    bucket = cluster.create_bucket()
    with start_watch(cluster, bucket, "--keep=1s") as read_line:
        client.put_object(Bucket=bucket, Key="read")
        cursor = read_line()["cursor"]
    client.put_object(Bucket=bucket, Key="unread")
    wait_until(lambda: read_first_event() == "groupstore:Gap")


def test_forms_acls_undeletes_and_lifecycle_rules_have_their_events(cluster, client):
    def expire_keys(prefix):
        rule = {"Status": "Enabled", "Filter": {"Prefix": prefix}}
        rules = [rule | {"Expiration": {"Date": "2020-01-01T00:00:00Z"}}]
        client.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": rules}
        )
        wait_until(lambda: not list_keys(client, bucket, Prefix=prefix))

    bucket = cluster.create_bucket()
    with WebhookReceiver() as receiver:
        receiver.create_target(cluster)
        families = CREATED, "s3:ObjectAcl:*", "s3:LifecycleExpiration:*"
        post_rule = receiver.create_rule("s3:ObjectCreated:Post")
        set_rules(client, bucket, receiver.create_rule(*families), post_rule)
        form = client.generate_presigned_post(bucket, "form")
        fields = form["fields"] | {"file": ("cat.jpg", b"photo")}
        assert urllib3.request("POST", form["url"], fields=fields).status == 204
        client.put_object_acl(Bucket=bucket, Key="form", ACL="private")
        expire_keys("form")
        set_versioning(client, bucket, "Enabled")
        client.put_object(Bucket=bucket, Key="versioned", Body=b"photo")
        wait_until(lambda: "versioned" in map(get_key, receiver.list_records()))
        records = {get_key(record): record for record in receiver.list_records()}
        client.delete_object(Bucket=bucket, Key="versioned")
        cluster.read_json("admin", "undelete", bucket, "--at", records["versioned"]["eventTime"])
        expire_keys("versioned")
        cluster.wait_until_caught_up(bucket)
    records = sorted(receiver.list_records(), key=get_key)
    assert [record["eventName"] for record in records] == [
        "ObjectCreated:Post",
        "ObjectAcl:Put",
        "LifecycleExpiration:Delete",
        "ObjectCreated:Put",
        "ObjectCreated:Copy",
        "LifecycleExpiration:DeleteMarkerCreated",
    ]
    assert records[-1]["s3"]["object"].keys() == {"key", "sequencer", "versionId"}
    deliveries = [record for document in receiver.documents for record in document["Records"]]
    posts = [record for record in deliveries if record["eventName"] == "ObjectCreated:Post"]
    assert {record["s3"]["configurationId"] for record in posts} == {"queue-1", "queue-2"}


def test_new_rules_apply_to_undelivered_events_and_a_redirect_acknowledges_none(cluster, client):
    bucket = cluster.create_bucket()
    with WebhookReceiver() as receiver:
        receiver.status = 307
        receiver.create_target(cluster)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        for key in "a.jpg", "a.txt":
            client.put_object(Bucket=bucket, Key=key)
        cluster.wait_for_feed(bucket, lambda feed: "307" in str(feed["error"]))
        topic = {"TopicArn": receiver.arn, "Events": [CREATED]}
        with expect_error("NotImplemented"):
            client.put_bucket_notification_configuration(
                Bucket=bucket, NotificationConfiguration={"TopicConfigurations": [topic]}
            )
        set_rules(client, bucket, receiver.create_rule(CREATED, suffix=".jpg"))
        receiver.is_refused = lambda document: "a.txt" in json.dumps(document)
        receiver.status = 200
        cluster.wait_until_caught_up(bucket)
    assert list(map(get_key, receiver.list_records())) == ["a.jpg"]
