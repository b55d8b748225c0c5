"""Lifecycle rules with filters and for versions."""

from datetime import UTC, datetime

import pytest

from local_cluster import wait_until
from s3_clients import expect_error, list_keys, list_versions, put_version, set_versioning

TAG = {"Key": "state", "Value": "draft"}
DAYS = {"Expiration": {"Days": 30}}
PAST_DATE = {"Expiration": {"Date": datetime(2020, 1, 1, tzinfo=UTC)}}
MARKERS = {"Expiration": {"ExpiredObjectDeleteMarker": True}}
SIZES = {"ObjectSizeGreaterThan": 1, "ObjectSizeLessThan": 4}
CONJUNCTION = {"Filter": {"And": {"Prefix": "a/", "Tags": [TAG], **SIZES}}}


def put_rules(client, bucket, *rules):
    rules = [{"ID": str(index), "Status": "Enabled"} | rule for index, rule in enumerate(rules)]
    client.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": rules}
    )
    return rules


def test_rules_read_back_as_they_were_sent(writer, reader, bucket):
    noncurrent = {"NoncurrentDays": 7, "NewerNoncurrentVersions": 3}
    rules = put_rules(
        writer,
        bucket,
        CONJUNCTION | DAYS,
        {"Filter": {"And": {"Tags": [TAG]}}} | DAYS,
        {"Filter": {"And": {"Tags": [TAG, {"Key": "album", "Value": "unsorted"}]}}} | DAYS,
        {"Filter": {"Tag": TAG}} | DAYS,
        {"Filter": {"ObjectSizeGreaterThan": 0}} | DAYS,
        {"Filter": {}, "NoncurrentVersionExpiration": noncurrent} | MARKERS,
        {"Filter": {"Prefix": ""}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}},
    )
    assert reader.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules


@pytest.mark.parametrize(
    ("rule", "code"),
    [
        (CONJUNCTION | MARKERS, "InvalidRequest"),
        (
            CONJUNCTION | {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
            "InvalidRequest",
        ),
        ({"Filter": {"And": SIZES | {"ObjectSizeLessThan": 1}}} | DAYS, "InvalidRequest"),
        ({"Filter": {"And": {"Tags": [TAG, TAG]}}} | DAYS, "InvalidTag"),
        ({"Filter": {"Tag": TAG, "And": SIZES}} | DAYS, "MalformedXML"),
        ({"Expiration": {"Days": 1, "ExpiredObjectDeleteMarker": True}}, "MalformedXML"),
        ({"NoncurrentVersionExpiration": {"NewerNoncurrentVersions": 1}}, "InvalidArgument"),
    ],
)
def test_contradictory_rule_is_refused(writer, bucket, rule, code):
    with expect_error(code):
        put_rules(writer, bucket, rule)


def test_filter_selects_the_same_objects_for_the_header_and_for_expiry(writer, bucket):
    selected = {"Key": "a/selected", "Body": b"12", "Tagging": "other=1&state=draft"}
    others = [
        selected | {"Key": "a/large", "Body": b"1234"},
        selected | {"Key": "a/small", "Body": b"1"},
        selected | {"Key": "a/tag", "Tagging": "state=final"},
        selected | {"Key": "b/prefix"},
    ]
    put_rules(writer, bucket, CONJUNCTION | DAYS)
    for arguments in selected, *others:
        stored = writer.put_object(Bucket=bucket, **arguments)
        for response in stored, writer.head_object(Bucket=bucket, Key=arguments["Key"]):
            assert ("Expiration" in response) == (arguments is selected)
    put_rules(writer, bucket, CONJUNCTION | PAST_DATE)
    wait_until(lambda: "a/selected" not in list_keys(writer, bucket))
    assert list_keys(writer, bucket) == [arguments["Key"] for arguments in others]


def test_expiry_keeps_the_version_and_a_lone_marker_is_removed(writer, bucket):
    def list_marked_keys():
        return [item["Key"] for item in writer.list_object_versions(Bucket=bucket)["DeleteMarkers"]]

    set_versioning(writer, bucket, "Enabled")
    version_id = put_version(writer, bucket, "expired")
    writer.delete_object(Bucket=bucket, Key="lone")
    writer.delete_object(Bucket=bucket, Key="other")
    rules = {"Filter": {"Prefix": "e"}} | PAST_DATE, {"Filter": {"Prefix": "l"}} | MARKERS
    put_rules(writer, bucket, *rules)
    wait_until(lambda: list_marked_keys() == ["expired", "other"])
    assert list_versions(writer, bucket) == [("expired", version_id)]
