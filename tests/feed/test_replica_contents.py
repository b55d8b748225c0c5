"""A replica has the bytes and the headers of its original, however unusual they are."""

import random
import re

import pytest
from replicated_bucket import (
    Replication,
    check_stable_replicas,
    post_fields,
    put_raw_headers,
    replicate_through_proxy,
)

from s3_clients import list_keys, list_versions, read_object, set_versioning

PARTS = [random.Random(1).randbytes(5 << 20), b"the last part"]


@pytest.mark.parametrize("is_multipart", [False, True])
def test_a_flipped_bit_never_reaches_a_replica(primary, secondary, is_multipart):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        client, bucket = replication.destination_client, replication.bucket
        set_versioning(client, bucket, "Enabled")
        corrupted_paths = []

        def flip_bit_once(request):
            if len(request.body) >= len(PARTS[0]) and not corrupted_paths:
                corrupted_paths.append(request.path)
                request.body = bytes([request.body[0] ^ 1]) + request.body[1:]

        proxy.inspect_request = flip_bit_once
        if is_multipart:
            replication.upload_parts("video", PARTS)
        else:
            replication.put_object("video", b"".join(PARTS))
        is_intact = replication.check_convergence() == {"video": b"".join(PARTS)}
        assert is_intact and corrupted_paths
        assert len(list_versions(client, bucket)) == 1
        assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)


def test_an_upload_that_completes_with_another_etag_is_reported(primary, secondary):
    with replicate_through_proxy(primary, secondary) as (replication, proxy):
        proxy.rewrite_body = lambda body: re.sub(rb"[0-9a-f]{32}-2", b"0" * 32 + b"-2", body)

        # The copy itself is right, so a retry would end the report by finding it.
        def delete_copy(request):
            if request.method == "HEAD":
                replication.destination_client.delete_object(Bucket=replication.bucket, Key="video")

        proxy.inspect_request = delete_copy
        replication.upload_parts("video", PARTS)
        feed = primary.wait_for_feed(replication.bucket, lambda x: x["error"] or x["is_caught_up"])
        assert f"the target stored etag={'0' * 32}-2" in str(feed["error"])


def test_copies_of_a_multipart_object_are_replicated(primary, secondary):
    replication = Replication(primary, secondary).start()
    client, bucket = replication.source_client, replication.bucket
    replication.upload_parts("original", PARTS)
    replication.upload_parts("one empty part", [b""])
    source = {"Bucket": bucket, "Key": "original"}
    client.copy_object(Bucket=bucket, Key="copy", CopySource=source)
    client.copy_object(
        **source, CopySource=source, MetadataDirective="REPLACE", Metadata={"a": "b"}
    )
    assert len(replication.check_convergence()) == 3


@pytest.fixture
def replication(primary, secondary):
    replication = Replication(primary, secondary)
    set_versioning(replication.destination_client, replication.bucket, "Enabled")
    return replication.start()


@pytest.mark.parametrize(
    ("header_lines", "expected_value"),
    [
        ([b"Cache-Control: public", b"Cache-Control: max-age=60"], b"public,max-age=60"),
        ([b"Expires: 0"], b"0"),
        ([b"Content-Language: "], b""),
        ([b"Content-Language: de,  \ten"], b"de,  \ten"),
        (["Content-Disposition: 9.41\u202fAM.png".encode()], "9.41\u202fAM.png".encode()),
        ([b"Content-Disposition: caf\xe9.png"], b"caf\xe9.png"),
    ],
)
def test_an_unusual_header_is_copied_once(replication, header_lines, expected_value):
    put_raw_headers(replication, "photo", header_lines)
    check_stable_replicas(replication, 1)
    response = replication.destination_client.head_object(Bucket=replication.bucket, Key="photo")
    name = header_lines[0].partition(b":")[0].decode().lower()
    assert response["ResponseMetadata"]["HTTPHeaders"][name].encode("latin-1") == expected_value


def test_white_space_around_the_values_of_a_form_is_no_difference(replication):
    post_fields(replication, "photo", {"x-amz-meta-title": " Sunset ", "Content-Type": "a/b "})
    check_stable_replicas(replication, 1)


def test_unusual_keys_and_tags_are_copied_once(replication):
    keys = [" ", "   ", "\u00a0", "\t", "~", "a~", "a~?b~", "..", "line\nfeed", "\x01"]
    for key in keys:
        replication.put_object(key, key.encode(), Tagging="%20a%20=%20&b=%26%3C%0D%0A")
    replication.upload_parts("  ", [b"part"])
    check_stable_replicas(replication, len(keys) + 1)
    client, bucket = replication.destination_client, replication.bucket
    for key in keys:
        assert read_object(client, bucket, key) == key.encode()
        replication.set_tag(key, " ")
    replication.wait_until_caught_up()
    assert replication.list_differences("--metadata") == {}
    for key in [*keys, "  "]:
        replication.delete_object(key)
    replication.wait_until_caught_up()
    assert list_keys(client, bucket) == []
