"""XML means what XML 1.0 says, and content that is not understood deletes nothing."""

import pytest

from s3_clients import expect_error, list_keys, send_raw_request


def encode_lifecycle(selector):
    action = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
    rule = f"<Rule><ID>rule</ID>{selector}{action}</Rule>"
    return f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()


@pytest.mark.parametrize(
    "text", ["<![CDATA[tmp/]]>", "t<![CDATA[m]]>p/", "tm<!-- comment -->p/", "&#116;&#x6d;p/"]
)
def test_lifecycle_prefix_is_the_character_data_of_its_element(cluster, reader, bucket, text):
    xml = encode_lifecycle(f"<Filter><Prefix>{text}</Prefix></Filter>")
    assert send_raw_request(cluster, "PUT", f"/{bucket}?lifecycle", xml)[0] == 200
    (rule,) = reader.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]
    assert rule["Filter"] == {"Prefix": "tmp/"}


@pytest.mark.parametrize(
    "selector",
    [
        "<Filter>tmp/</Filter>",
        "<Filter><![CDATA[tmp/]]></Filter>",
        "<Filter><And>tmp/</And></Filter>",
        "<Filter><prefix>tmp/</prefix></Filter>",
        "<Filter><Prefix>tmp/</Prefix><Prefix></Prefix></Filter>",
        "<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>",
        "<Filter><Prefix>&undefined;</Prefix></Filter>",
        "tmp/",
    ],
)
def test_lifecycle_filter_that_is_not_understood_is_refused(cluster, reader, bucket, selector):
    xml = encode_lifecycle(selector)
    assert send_raw_request(cluster, "PUT", f"/{bucket}?lifecycle", xml)[0] == 400
    with expect_error("NoSuchLifecycleConfiguration"):
        reader.get_bucket_lifecycle_configuration(Bucket=bucket)


def test_deletion_names_the_key_in_a_cdata_section(cluster, writer, bucket):
    for key in ("R&D.jpg", "RD.jpg"):
        writer.put_object(Bucket=bucket, Key=key)
    xml = b"<Delete><Object><Key>R<![CDATA[&]]>D.jpg</Key></Object></Delete>"
    assert send_raw_request(cluster, "POST", f"/{bucket}?delete", xml)[0] == 200
    assert list_keys(writer, bucket) == ["RD.jpg"]


def test_document_type_declaration_is_refused(cluster, writer, bucket):
    writer.put_object(Bucket=bucket, Key="photo")
    xml = b"<!DOCTYPE Delete><Delete><Object><Key>photo</Key></Object></Delete>"
    assert send_raw_request(cluster, "POST", f"/{bucket}?delete", xml)[0] == 400
    assert list_keys(writer, bucket) == ["photo"]
