"""Handshakes, and transfers through TLS."""

import contextlib
import json
import random
import socket
import ssl
import time

import pytest
from raw_http import format_head, open_connection, receive_response

from local_cluster import LocalCluster, create_certificate
from s3_clients import create_client, list_keys, read_object

VERSIONS = [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3]
LIMITED_KEY = {"access_key": "LIMITEDKEY0123456789", "secret_key": "s" * 40}
PHOTO = random.Random(0).randbytes(700_000)


@pytest.fixture(scope="module")
def https_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    certificate_file, key_file = create_certificate(directory)
    flags = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
    with (
        pytest.MonkeyPatch.context() as patch,
        LocalCluster(directory / "data", "--shards=4", f"--gateway-args={flags}") as cluster,
    ):
        patch.setenv("AWS_CA_BUNDLE", str(certificate_file))
        patch.setenv("SSL_CERT_FILE", str(certificate_file))
        assert all(url.startswith("https://") for url in cluster.manifest["endpoints"])
        create_client(cluster).create_bucket(Bucket="photos")
        yield cluster


def open_tls_connection(client, context, session=None):
    connection = open_connection(client, receive_buffer_size=16 << 10)
    return context.wrap_socket(connection, server_hostname="127.0.0.1", session=session)


@pytest.mark.parametrize("version", VERSIONS, ids=lambda version: version.name)
def test_fastest_cipher_is_chosen_and_only_tls_13_resumes_on_another_gateway(
    https_cluster, version
):
    context, session = ssl.create_default_context(), None
    context.maximum_version = version
    for gateway_index in range(2):
        client = create_client(https_cluster, gateway_index)
        with open_tls_connection(client, context, session) as connection:
            connection.sendall(format_head(client, "PUT", "key"))
            assert receive_response(connection).status == 200
            has_ticket = version == ssl.TLSVersion.TLSv1_3
            assert connection.session.has_ticket == has_ticket
            assert connection.session_reused == (has_ticket and gateway_index == 1)
            assert "AES128GCM" in connection.cipher()[0].replace("_", "").replace("-", "")
            session = connection.session


def test_refused_pipelined_and_slowly_read_bodies_share_one_connection(https_cluster):
    client = create_client(https_cluster)
    put = format_head(client, "PUT", "photo", len(PHOTO)) + PHOTO
    requests = put.replace(b"/photo?", b"/other?", 1) + put + format_head(client, "GET", "photo")
    with open_tls_connection(client, ssl.create_default_context()) as connection:
        offset, lengths = 0, random.Random(0)
        while offset < len(requests):
            offset += connection.send(requests[offset : offset + (1 << lengths.randrange(17))])
        received = b""
        while not received.endswith(PHOTO):
            received += connection.recv(1 << 20) or pytest.fail("the connection ended")
            time.sleep(0.002)
    responses = received.removesuffix(PHOTO).split(b"HTTP/1.1 ")[1:]
    assert [response[:3] for response in responses] == [b"403", b"200", b"200"]


def test_bodies_with_trailing_checksums_are_counted(https_cluster):
    def count_bytes():
        return https_cluster.sum_metrics("gateway")['groupstore_events_total{event="put_bytes"}']

    client, previous_count = create_client(https_cluster), count_bytes()
    client.put_object(Bucket="photos", Key="counted", Body=PHOTO)
    assert read_object(client, "photos", "counted") == PHOTO
    assert count_bytes() - previous_count == pytest.approx(len(PHOTO), rel=0.001)


@pytest.mark.parametrize("version", VERSIONS, ids=lambda version: version.name)
def test_altered_record_ends_the_upload_and_fragmented_records_do_not(https_cluster, version):
    client, context = create_client(https_cluster), ssl.create_default_context()
    context.maximum_version = version

    def upload_photo(key, altered_offset):
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
        with open_connection(client) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

            def complete_step(step):
                while True:
                    with contextlib.suppress(ssl.SSLWantReadError):
                        return step()
                    for byte in outgoing.read():
                        connection.sendall(bytes([byte]))
                    if received := connection.recv(1 << 16):
                        incoming.write(received)
                    else:
                        incoming.write_eof()

            complete_step(session.do_handshake)
            session.write(format_head(client, "PUT", key, 40_000) + PHOTO[:40_000])
            records = bytearray(outgoing.read())
            if altered_offset:
                records[altered_offset] ^= 1
            for offset in range(0, len(records), 1001):
                connection.sendall(records[offset : offset + 1001])
            return complete_step(session.read)

    assert upload_photo("intact", None).startswith(b"HTTP/1.1 200")
    assert read_object(client, "photos", "intact") == PHOTO[:40_000]
    with pytest.raises(ssl.SSLError):
        upload_photo("altered", -100)
    assert "altered" not in list_keys(client, "photos")


def test_close_notify_is_answered_after_the_response(https_cluster):
    client = create_client(https_cluster)
    with open_tls_connection(client, ssl.create_default_context()) as connection:
        connection.sendall(format_head(client, "PUT", "key"))
        assert receive_response(connection).status == 200
        with connection.unwrap() as plain_connection:
            assert plain_connection.recv(1) == b""


def test_refusal_keeps_the_connection_of_a_short_body_that_awaits_100_continue(
    tmp_path, monkeypatch
):
    certificate_file, key_file = create_certificate(tmp_path)
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate_file))
    context = ssl.create_default_context(cafile=certificate_file)
    credential_file = tmp_path / "key.json"
    credential_file.write_text(json.dumps(LIMITED_KEY))
    credential_file.chmod(0o600)
    flags = f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
    flags += f" --key-limit {LIMITED_KEY['access_key']}:bytes=1"
    with LocalCluster(tmp_path / "data", "--shards=4", f"--gateway-args={flags}") as cluster:
        create_client(cluster).create_bucket(Bucket="photos")
        key_arguments = "limited", "--admin", f"--import={credential_file}"
        cluster.run_admin("create-key", *key_arguments, f"--cluster={tmp_path / 'data'}")
        cluster.manifest |= LIMITED_KEY
        client = create_client(cluster)
        client.put_object(Bucket="photos", Key="exhausts the limit", Body=bytes(1000))
        expect = "Expect: 100-continue\r\n"
        with open_tls_connection(client, context) as connection:
            for _ in range(2):
                connection.sendall(format_head(client, "PUT", "key", 200_000, expect))
                assert connection.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
                connection.sendall(bytes(200_000))
                response = receive_response(connection)
                assert b"SlowDown" in response.read() and not response.will_close
            connection.sendall(format_head(client, "PUT", "key", 5_000_000, expect))
            assert connection.recv(12) == b"HTTP/1.1 503"
