"""Requests over plain sockets, for tests of what an SDK hides."""

import socket
import subprocess
from http.client import HTTPResponse
from urllib.parse import urlsplit


def open_connection(client, receive_buffer_size=None):
    target = urlsplit(client.meta.endpoint_url)
    connection = socket.socket()
    connection.settimeout(20)
    if receive_buffer_size:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
    connection.connect((target.hostname, target.port))
    return connection


def format_head(client, method, key, size=0, headers=""):
    parameters = {"Bucket": "photos", "Key": key}
    url = urlsplit(client.generate_presigned_url(f"{method.lower()}_object", parameters))
    head = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
    return f"{head}Content-Length: {size}\r\n{headers}\r\n".encode()


def receive_response(connection):
    """Skips any `100 Continue`."""
    response = HTTPResponse(connection)
    response.begin()
    return response


def create_certificate(directory):
    """Returns the certificate's file, and the flags with which a gateway serves it."""
    certificate_file, key_file = directory / "certificate.pem", directory / "key.pem"
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=test", "-newkey", "ec"]
    command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*command, "-out", certificate_file, "-keyout", key_file], check=True)
    return certificate_file, f"--tls-certificate-file {certificate_file} --tls-key-file {key_file}"
