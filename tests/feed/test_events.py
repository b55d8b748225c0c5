"""Webhook deliveries, `admin watch` and MinIO's listen operation."""

import io
import itertools
import json
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from feed_cluster import FeedCluster
from PIL import Image
from watch_command import LINE_TIMEOUT_SECONDS, start_watch
from webhook_receiver import WebhookReceiver, get_key, set_rules

from local_cluster import wait_until
from s3_clients import expect_error, list_keys, read_object, set_versioning

CREATED, REMOVED = "s3:ObjectCreated:*", "s3:ObjectRemoved:*"


@pytest.fixture
def receiver(cluster):
    with WebhookReceiver() as running:
        running.create_target(cluster)
        yield running


def encode_jpeg(image):
    output = io.BytesIO()
    image.save(output, "JPEG")
    return output.getvalue()


def create_photo(seed):
    """A 1600x1200 JPEG of noise around one colour, which a thumbnail keeps."""
    generator = random.Random(seed)
    colour = tuple(generator.randrange(40, 216) for _ in range(3))
    noise = Image.frombytes("RGB", (400, 300), generator.randbytes(400 * 300 * 3))
    return encode_jpeg(
        Image.blend(Image.new("RGB", (1600, 1200), colour), noise.resize((1600, 1200)), 0.1)
    )


def compute_mean_colour(jpeg):
    return Image.open(io.BytesIO(jpeg)).resize((1, 1), Image.Resampling.BOX).getpixel((0, 0))


def test_a_worker_makes_a_thumbnail_of_every_photo(cluster, client, bucket, tmp_path):
    worker_client = cluster.create_client(gateway_index=1)

    def store_thumbnail(record):
        key = get_key(record)
        image = Image.open(io.BytesIO(read_object(worker_client, bucket, key)))
        image.thumbnail((128, 128))
        worker_client.put_object(Bucket=bucket, Key=f"thumbnails/{key}", Body=encode_jpeg(image))

    (tmp_path / "token").write_text("Bearer secret-token\n")
    photos = {f"uploads/été {number}+.jpg": create_photo(number) for number in range(24)}
    with WebhookReceiver(store_thumbnail, authorization="Bearer secret-token") as receiver:
        receiver.create_target(cluster, f"--authorization-file={tmp_path / 'token'}")
        set_rules(client, bucket, receiver.create_rule(CREATED, prefix="uploads/", suffix=".jpg"))
        for key, body in (photos | {"uploads/notes.txt": b"text", "other.jpg": b"text"}).items():
            client.put_object(Bucket=bucket, Key=key, Body=body)
        cluster.wait_until_caught_up(bucket)
    assert sorted(map(get_key, receiver.list_records())) == sorted(photos)
    assert len(list_keys(client, bucket, Prefix="thumbnails/")) == len(photos)
    for key, photo in photos.items():
        thumbnail = read_object(client, bucket, f"thumbnails/{key}")
        assert Image.open(io.BytesIO(thumbnail)).size == (128, 96)
        assert compute_mean_colour(thumbnail) == pytest.approx(compute_mean_colour(photo), abs=3)


def test_each_committed_change_has_its_event_and_a_refused_one_has_none(
    cluster, client, bucket, receiver
):
    set_rules(client, bucket, receiver.create_rule(CREATED, REMOVED, "s3:ObjectTagging:*"))
    target = {"Bucket": bucket, "Key": "photo"}
    etag = client.put_object(**target, Body=b"first")["ETag"]
    with expect_error("PreconditionFailed"):
        client.put_object(**target, Body=b"refused", IfNoneMatch="*")
    client.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
    client.put_object_tagging(**target, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    client.delete_object_tagging(**target)
    upload_id = client.create_multipart_upload(**target)["UploadId"]
    part = client.upload_part(**target, UploadId=upload_id, PartNumber=1, Body=b"part")
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    client.complete_multipart_upload(**target, UploadId=upload_id, MultipartUpload=parts)
    client.delete_object(**target)
    client.delete_object(**target)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    version_id = client.put_object(**target, Body=b"versioned")["VersionId"]
    client.delete_object(**target)
    cluster.wait_until_caught_up(bucket)

    records = receiver.list_records()
    assert [record["eventName"] for record in records] == [
        "ObjectCreated:Put",
        "ObjectCreated:Copy",
        "ObjectTagging:Put",
        "ObjectTagging:Delete",
        "ObjectCreated:CompleteMultipartUpload",
        "ObjectRemoved:Delete",
        "ObjectCreated:Put",
        "ObjectRemoved:DeleteMarkerCreated",
    ]
    first = records[0]["s3"]
    assert (first["bucket"]["name"], first["configurationId"]) == (bucket, "queue-1")
    assert (first["object"]["size"], first["object"]["eTag"]) == (5, etag.strip('"'))
    assert records[-2]["s3"]["object"]["versionId"] == version_id


def test_rules_are_read_back_and_bad_ones_change_nothing(cluster, client, bucket, receiver):
    rule = receiver.create_rule(CREATED, prefix="<a>&", suffix=".jpg") | {"Id": "photos"}
    set_rules(client, bucket, rule)
    for bad_rules in [
        [rule | {"QueueArn": "arn:groupstore:target:::absent"}],
        [rule | {"QueueArn": receiver.url}],
        [rule | {"Events": ["s3:ObjectEaten:*"]}],
        [rule, rule],
    ]:
        with expect_error("InvalidArgument"):
            set_rules(client, bucket, *bad_rules)
    configuration = client.get_bucket_notification_configuration(Bucket=bucket)
    assert configuration["QueueConfigurations"] == [rule]
    assert bucket in cluster.read_error("admin", "delete-target", receiver.name)
    set_rules(client, bucket)
    assert "QueueConfigurations" not in client.get_bucket_notification_configuration(Bucket=bucket)
    cluster.read_json("admin", "delete-target", receiver.name)
    assert receiver.name not in cluster.run("admin", "list-targets").stdout


def test_bad_targets_are_refused(cluster):
    for url in ["127.0.0.1:1", "ftp://127.0.0.1:1", "http://u:p@127.0.0.1:1", "http://127.0.0.1:x"]:
        assert "URL" in cluster.read_error("admin", "create-target", "bad", "--webhook", url)


def test_a_webhook_url_is_read_from_a_file(cluster, client, bucket, tmp_path):
    with WebhookReceiver() as receiver:
        (tmp_path / "url").write_text(f"\ufeff{receiver.url}/secret\r\n")
        cluster.read_json("admin", "create-target", receiver.name, f"--webhook-file={tmp_path}/url")
        set_rules(client, bucket, receiver.create_rule(CREATED))
        client.put_object(Bucket=bucket, Key="photo")
        wait_until(lambda: len(receiver.list_records()) == 1)


def test_a_failing_webhook_delays_no_other_and_shows_no_secret(
    cluster, client, bucket, receiver, tmp_path
):
    other_bucket, token_file = cluster.create_bucket(), tmp_path / "token"
    with WebhookReceiver(authorization="Bearer new-secret") as failing:
        failing.url += "/path-secret?query-secret"
        token_file.write_text("Bearer old-secret")
        outputs = [failing.create_target(cluster, f"--authorization-file={token_file}")]
        set_rules(client, bucket, failing.create_rule(CREATED), receiver.create_rule(CREATED))
        set_rules(client, other_bucket, failing.create_rule(CREATED))
        client.put_object(Bucket=other_bucket, Key="photo")
        for number in range(40):
            client.put_object(Bucket=bucket, Key=str(number))
        wait_until(lambda: len(receiver.list_records()) == 40)
        status = cluster.wait_for_feed(
            other_bucket, lambda feed: "401" in str(feed["error"]) and feed["lag_seconds"] > 0
        )
        assert status["state"] == "failing" and not status["is_caught_up"]

        def is_lag_exported():
            metrics = cluster.sum_metrics("index").items()
            return any(
                "feed_lag" in name and other_bucket in name and value for name, value in metrics
            )

        wait_until(is_lag_exported)
        outputs += [cluster.run("status").stdout, cluster.run("admin", "list-targets").stdout]
        outputs += [path.read_text() for path in cluster.directory.glob("**/*.log")]
        assert len(outputs) > 3 and "-secret" not in str(outputs).replace("--secret", "")

        # The last events of a deleted bucket are still delivered.
        client.delete_object(Bucket=other_bucket, Key="photo")
        client.delete_bucket(Bucket=other_bucket)
        token_file.write_text("Bearer new-secret")
        failing.create_target(cluster, f"--authorization-file={token_file}", "--replace")
        wait_until(lambda: len(failing.list_records()) == 41)
        wait_until(lambda: other_bucket not in cluster.run("admin", "list-targets").stdout)


def test_no_event_is_lost_invented_or_reordered_while_nodes_fail(tmp_path):
    with FeedCluster(tmp_path, "--gateways=3") as cluster, WebhookReceiver() as receiver:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        receiver.create_target(cluster)
        set_rules(client, bucket, receiver.create_rule(CREATED))
        sizes, is_stopped = defaultdict(list), threading.Event()

        def write_versions(writer_index):
            for size in itertools.takewhile(lambda _: not is_stopped.wait(0.01), itertools.count()):
                key = f"{writer_index}/{size % 8}"
                client.put_object(Bucket=bucket, Key=key, Body=bytes(size))
                sizes[key].append(size)

        def wait_for_deliveries():
            """Until every write so far, and some more, have their events."""
            initial_count = len(receiver.list_records())
            wait_until(lambda: len(receiver.list_records()) > initial_count + 50)
            written = {(key, values[-1]) for key, values in list(sizes.items()) if values}
            wait_until(
                lambda: written <= {(get_key(x), get_size(x)) for x in receiver.list_records()}
            )

        gateways = cluster.list_nodes("gateway")
        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(write_versions, index) for index in range(4)]
            try:
                wait_for_deliveries()
                with cluster.pause_node(gateways[1]):
                    wait_for_deliveries()
                for node in [gateways[2], cluster.list_nodes("index")[0]]:
                    cluster.kill_nodes([node])
                    wait_for_deliveries()
            finally:
                is_stopped.set()
                for writer in writers:
                    writer.result()
        cluster.wait_until_caught_up(bucket)
    delivered = defaultdict(list)
    for record in receiver.list_records():
        delivered[get_key(record)].append(record)
    assert {key: list(map(get_size, records)) for key, records in delivered.items()} == sizes
    for records in delivered.values():
        sequencers = [record["s3"]["object"]["sequencer"] for record in records]
        assert sequencers == sorted(sequencers)
    assert not any("Event" in document for document in receiver.documents)


def get_size(record):
    return record["s3"]["object"]["size"]


def test_a_webhook_that_is_down_beyond_the_retention_is_told_of_its_gap(tmp_path):
    arguments = ["--shards=1", "--gateway-args=--feed-retention=1s"]
    with FeedCluster(tmp_path, *arguments) as cluster, WebhookReceiver() as receiver:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        receiver.create_target(cluster)
        receiver.status = 503
        set_rules(client, bucket, receiver.create_rule(CREATED))
        client.put_object(Bucket=bucket, Key="lost")
        cluster.wait_for_feed(bucket, lambda feed: feed["has_gap"])
        wait_until(lambda: "behind --feed-retention" in cluster.run("status").stdout)
        receiver.status = 200
        assert cluster.wait_until_caught_up(bucket)["gap_count"] >= 1
    expected = {"Service": "groupstore", "Event": "groupstore:Gap", "Bucket": bucket, "Records": []}
    assert expected in receiver.documents


def test_watch_resumes_after_the_line_of_its_cursor(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="before the watch")
    keys = [f"photo\n{number}" for number in range(20)]
    with start_watch(cluster, bucket) as read_line:
        for key in keys[:12]:
            client.put_object(Bucket=bucket, Key=key, Body=b"123")
        lines = [read_line() for _ in range(5)]
    for key in keys[12:]:
        client.put_object(Bucket=bucket, Key=key, Body=b"123")
    cursor = lines[-1]["cursor"]
    with start_watch(cluster, bucket, "--cursor", cursor) as read_line:
        lines += [read_line() for _ in range(15)]
        client.delete_object(Bucket=bucket, Key=keys[0])
        assert read_line()["event"] == "s3:ObjectRemoved:Delete"
    assert sorted(line["key"] for line in lines) == sorted(keys)
    assert {(line["event"], line["size"]) for line in lines} == {("s3:ObjectCreated:Put", 3)}
    other_bucket = cluster.create_bucket()
    assert "another bucket" in cluster.read_error(
        "admin", "watch", other_bucket, "--cursor", cursor
    )
    assert "expected the cursor" in cluster.read_error("admin", "watch", bucket, "--cursor", "c1")


def open_stream(cluster, bucket, prefix, key):
    """Starts MinIO's listen operation."""
    query = (
        f"events=s3%3AObjectAccessed%3A%2A&events=s3%3AObjectCreated%3A%2A&ping=10&prefix={prefix}"
    )
    request = AWSRequest("GET", f"{cluster.manifest['endpoints'][0]}/{bucket}/?{query}&suffix=")
    credentials = Credentials(key["access_key"], key["secret_key"])
    S3SigV4Auth(credentials, "s3", cluster.manifest["region"]).add_auth(request)
    return urllib3.request(
        "GET",
        request.url,
        headers=dict(request.headers),
        preload_content=False,
        retries=urllib3.Retry(20, status_forcelist=[503]),
        timeout=LINE_TIMEOUT_SECONDS,
    )


def test_listen_operation_streams_filtered_events_until_its_key_is_revoked(cluster, client, bucket):
    key = cluster.read_json("admin", "create-key", "listener", "--read", f"{bucket}/a/")
    assert open_stream(cluster, bucket, "", key).status == 403
    records = (
        record
        for line in open_stream(cluster, bucket, "a%2F", key)
        for record in json.loads(line)["Records"]
    )
    for name in ["b/hidden", "a/visible é+"]:
        client.put_object(Bucket=bucket, Key=name)
    record = next(records)
    assert record["eventName"] == "s3:ObjectCreated:Put"
    assert record["s3"]["object"]["key"] == "a/visible é+"
    cluster.read_json("admin", "revoke-key", key["access_key"])
    assert list(records) == []


def test_a_listener_of_a_recreated_bucket_gets_its_event_or_ends(cluster, client, bucket):
    key = cluster.read_json("admin", "create-key", f"listener-{bucket}", "--read", bucket)

    def read_keys(response):
        deadline = time.monotonic() + 60
        for line in response:
            assert time.monotonic() < deadline, "the stream has neither an event nor an end"
            yield from (record["s3"]["object"]["key"] for record in json.loads(line)["Records"])

    with open_stream(cluster, bucket, "", key) as response:
        keys = read_keys(response)
        client.put_object(Bucket=bucket, Key="before")
        assert next(keys) == "before"
        client.delete_object(Bucket=bucket, Key="before")
        client.delete_bucket(Bucket=bucket)
        client.create_bucket(Bucket=bucket)
        client.put_object(Bucket=bucket, Key="after")
        assert next((name for name in keys if name != "before"), None) in ("after", None)


@pytest.mark.parametrize("denied_action", ["s3:*", "s3:ListBucket", None])
def test_a_listener_ends_with_its_permission(cluster, client, bucket, denied_action):
    """Without `denied_action`, the policy that permits the listener is deleted."""

    def put_policy(effect, action):
        principal = {"AWS": key["access_key"]}
        statement = {"Effect": effect, "Principal": principal, "Action": action}
        policy = {"Statement": [statement | {"Resource": f"arn:aws:s3:::{bucket}"}]}
        client.put_bucket_policy(Bucket=bucket, Policy=json.dumps(policy))

    def is_refused():
        with open_stream(cluster, bucket, "", key) as response:
            return response.status == 403

    grant = f"--read={bucket if denied_action else 'another-bucket'}"
    key = cluster.read_json("admin", "create-key", f"listener-{bucket}", grant)
    put_policy("Allow", "s3:ListenBucketNotification")
    wait_until(lambda: not is_refused())
    stream = open_stream(cluster, bucket, "", key)
    records = (record for line in stream for record in json.loads(line)["Records"])
    client.put_object(Bucket=bucket, Key="visible")
    assert get_key(next(records)) == "visible"
    if denied_action:
        put_policy("Deny", denied_action)
    else:
        client.delete_bucket_policy(Bucket=bucket)
    wait_until(is_refused, timeout_seconds=20)
    client.put_object(Bucket=bucket, Key="hidden")
    assert next(records, None) is None


def test_filters_are_url_encoded_as_on_aws(cluster, client, bucket, receiver):
    filters = [
        {"prefix": "Camera+Uploads/"},
        {"prefix": "user%3D42/", "suffix": "%C3%A9%2B.jpg"},
        {"prefix": "plain é=100%/"},
    ]
    rules = [
        receiver.create_rule(CREATED, **key_filters) | {"Id": str(index)}
        for index, key_filters in enumerate(filters)
    ]
    set_rules(client, bucket, *rules)
    with expect_error("InvalidArgument"):
        set_rules(client, bucket, receiver.create_rule(CREATED, prefix="caf%E9/"))
    assert (
        client.get_bucket_notification_configuration(Bucket=bucket)["QueueConfigurations"] == rules
    )
    selected = ["Camera Uploads/a", "user=42/é+.jpg", "plain é=100%/a"]
    for key in [*selected, "Camera+Uploads/a", "user%3D42/é+.jpg", "user=42/é .jpg"]:
        client.put_object(Bucket=bucket, Key=key)
    cluster.wait_until_caught_up(bucket)
    assert sorted(map(get_key, receiver.list_records())) == sorted(selected)


def test_events_name_the_null_version_once_the_bucket_has_been_versioned(
    cluster, client, bucket, receiver
):
    set_rules(client, bucket, receiver.create_rule(CREATED, REMOVED))
    target = {"Bucket": bucket, "Key": "photo"}
    client.put_object(**target)
    set_versioning(client, bucket, "Enabled")
    version_id = client.put_object(**target)["VersionId"]
    client.delete_object(**target, VersionId="null")
    set_versioning(client, bucket, "Suspended")
    client.put_object(**target)
    client.delete_object(**target)
    cluster.wait_until_caught_up(bucket)
    records = receiver.list_records()
    assert [(x["eventName"], x["s3"]["object"].get("versionId")) for x in records] == [
        ("ObjectCreated:Put", None),
        ("ObjectCreated:Put", version_id),
        ("ObjectRemoved:Delete", "null"),
        ("ObjectCreated:Put", "null"),
        ("ObjectRemoved:DeleteMarkerCreated", "null"),
    ]
