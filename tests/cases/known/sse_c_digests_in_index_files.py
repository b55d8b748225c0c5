"""Index files and backups must hold no digest of SSE-C content that can be computed without the
key.

A PUT and a multipart upload each store "pin=NNNN". The check tries all 10,000 values against the
index directories and a backup. Its other inputs, the upload ID and the part's ETag, are in the same
files. --control tries 10,000 other values.
"""

import hashlib
import os
import secrets
import subprocess
import zlib

import boto3
from known_support import create_bucket
from recovery_cluster import IS_CONTROL, Cluster, run_case


def encode_integer(value):
    return (
        bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_integer(value >> 7)
    )


def compute_digest(encoding):
    return hashlib.sha256(encoding).digest()[:8]


def find_violation():
    with Cluster() as cluster:
        certificate_file, key_file = (
            str(cluster.directory / name) for name in ("certificate.pem", "key.pem")
        )
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=localhost",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-keyout",
                key_file,
                "-out",
                certificate_file,
            ],
            check=True,
            capture_output=True,
        )
        cluster.role_keys["gateway"] |= {
            "tls_certificate_file": certificate_file,
            "tls_key_file": key_file,
        }
        cluster.create_cluster()
        client = boto3.client(
            "s3",
            endpoint_url=f"https://{cluster.get_address('gateway-0', 's3')}",
            verify=certificate_file,
            region_name="us-east-1",
            aws_access_key_id=cluster.credential["access_key"],
            aws_secret_access_key=cluster.credential["secret_key"],
        )
        create_bucket(client)
        encryption = {
            "Bucket": "photos",
            "SSECustomerAlgorithm": "AES256",
            "SSECustomerKey": os.urandom(32),
        }
        put_body, part_body = (b"pin=%04d" % secrets.randbelow(10000) for _ in range(2))
        client.put_object(**encryption, Key="put", Body=put_body)
        upload = encryption | {"Key": "multipart"}
        upload["UploadId"] = client.create_multipart_upload(**upload, ChecksumAlgorithm="CRC32")[
            "UploadId"
        ]
        part = client.upload_part(**upload, PartNumber=1, Body=part_body, ChecksumAlgorithm="CRC32")
        parts = [{"PartNumber": 1, "ETag": part["ETag"], "ChecksumCRC32": part["ChecksumCRC32"]}]
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        cluster.run_admin("backup", cluster.directory / "backup")
        cluster.stop_nodes(*cluster.processes)

        def compute_put_digest(body):
            return compute_digest(
                b"\x03put" + encode_integer(len(body)) + hashlib.md5(body).digest() + bytes(5)
            )

        def compute_completion_digest(body):
            encoding = (
                b"\x08complete"
                + bytes.fromhex(upload["UploadId"])
                + b"\x01\x01"
                + bytes.fromhex(part["ETag"].strip('"'))
            )
            encoding += (
                b"\x01\x04"
                + zlib.crc32(body).to_bytes(4, "big")
                + encode_integer(5 << 20)
                + bytes(3)
            )
            return compute_digest(compute_digest(encoding) + bytes(1))

        candidates = [
            (b"key=%04d" if IS_CONTROL else b"pin=%04d") % number for number in range(10000)
        ]
        digests = {
            compute(body): body
            for body in candidates
            for compute in (compute_put_digest, compute_completion_digest)
        }
        recovered = {}
        for name in "index-0", "backup":
            content = b"".join(
                path.read_bytes().rstrip(b"\0") + bytes(8)
                for path in (cluster.directory / name).rglob("*")
                if path.is_file()
            )
            assert all(
                bytes.fromhex(value.strip('"')) in content
                for value in (upload["UploadId"], part["ETag"])
            ), name
            windows = (content[offset : offset + 8] for offset in range(len(content)))
            recovered[name] = sorted({digests[window] for window in windows if window in digests})
        return any(
            recovered.values()
        ), f"PUT {put_body}, multipart {part_body}; recovered without the key: {recovered}"


run_case(find_violation)
