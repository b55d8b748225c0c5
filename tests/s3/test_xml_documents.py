"""XML means what XML 1.0 says, and content that is not understood deletes nothing."""

from xml.etree.ElementTree import fromstring

import pytest

from s3_clients import (
    create_client,
    expect_error,
    list_keys,
    read_object,
    send_raw_request,
)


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


@pytest.mark.parametrize(
    ("root", "extra_element"),
    [("CompletedMultipartUpload", ""), ("CompleteMultipartUpload", "<Size>4</Size>")],
)
def test_completion_accepts_the_variants_of_clients(cluster, writer, bucket, root, extra_element):
    upload = {"Bucket": bucket, "Key": "video"}
    upload["UploadId"] = writer.create_multipart_upload(**upload)["UploadId"]
    etag = writer.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag>{extra_element}</Part>"
    path = f"/{bucket}/video"
    status, result = send_raw_request(
        cluster,
        "POST",
        f"{path}?uploadId={upload['UploadId']}",
        f"<{root}>{part}</{root}>".encode(),
    )
    assert status == 200
    assert f"<Location>{cluster.manifest['endpoints'][0]}{path}</Location>" in result.decode()


def test_error_names_the_unknown_element(cluster, bucket):
    xml = b"<Delete><Object><Key>photo</Key><IfMatch>1</IfMatch></Object></Delete>"
    error = fromstring(send_raw_request(cluster, "POST", f"/{bucket}?delete", xml)[1])
    assert error.findtext("Code") == "MalformedXML"
    assert "IfMatch" in error.findtext("Message")
    assert error.findtext("RequestId")


def test_requests_may_have_chunked_transfer_encoding(cluster, writer, bucket):
    def replace_framing_like_a_proxy(request, **_):
        body = request.body.read() if hasattr(request.body, "read") else request.body or b""
        request.body = iter([body[:3], body[3:]])
        request.headers.pop("Content-Length", None)
        request.headers["Transfer-Encoding"] = "chunked"

    client, name = create_client(cluster), f"{bucket}-2"
    client.meta.events.register("before-send.s3", replace_framing_like_a_proxy)
    client.create_bucket(Bucket=name)
    client.put_object(Bucket=name, Key="photo", Body=b"photo")
    client.copy_object(Bucket=name, Key="copy", CopySource=f"{name}/photo")
    client.delete_objects(Bucket=name, Delete={"Objects": [{"Key": "photo"}]})
    assert list_keys(writer, name) == ["copy"]
    assert read_object(writer, name, "copy") == b"photo"
