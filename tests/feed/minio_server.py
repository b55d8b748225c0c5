"""A MinIO server on loopback. `make test-minio` installs it, with mc and rclone."""

import base64
import contextlib
import os
import subprocess

import urllib3

from local_cluster import REPOSITORY, reserve_base_port, wait_until
from s3_clients import create_client, send_unsigned_request

PROGRAM_DIRECTORY = REPOSITORY / "target/minio/bin"
KMS_KEY_ID = "test-key"


class MinioServer(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.address = f"127.0.0.1:{reserve_base_port(self)}"
        self.url = f"http://{self.address}"
        self.key = {"access_key": "minio-access-key", "secret_key": "minio-secret-key"}
        self.manifest = self.key | {"region": "us-east-1", "endpoints": [self.url]}

    def __enter__(self):
        assert PROGRAM_DIRECTORY.exists(), f"{PROGRAM_DIRECTORY} is absent; run `make test-minio`"
        variables = {
            "MINIO_ROOT_USER": self.key["access_key"],
            "MINIO_ROOT_PASSWORD": self.key["secret_key"],
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_KMS_SECRET_KEY": f"{KMS_KEY_ID}:{base64.b64encode(bytes(32)).decode()}",
        }
        command = [PROGRAM_DIRECTORY / "minio", "server", "--quiet", self.directory / "data"]
        command += [f"--address={self.address}", f"--certs-dir={self.directory / 'certificates'}"]
        process = self.enter_context(subprocess.Popen(command, env=os.environ | variables))
        self.callback(process.kill)
        wait_until(self.is_ready)
        return self

    def is_ready(self):
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            return send_unsigned_request("GET", f"{self.url}/minio/health/cluster").status == 200
        return False

    def create_client(self):
        return create_client(self)

    def create_bucket(self, name):
        self.create_client().create_bucket(Bucket=name)
        return name
