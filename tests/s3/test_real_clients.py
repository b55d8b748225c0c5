"""Clients whose behavior differs from boto3's. Each runs a script from `clients/`."""

import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

from s3_clients import create_environment, list_keys, read_object

# Holds the packages of requirements-clients.txt.
PACKAGE_DIRECTORY = Path(sys.prefix) / "clients"


def start_client(cluster, script_name, *arguments, **options):
    script = Path(__file__).parent / "clients" / script_name
    command = [sys.executable, script, cluster.manifest["endpoints"][0], *arguments]
    environment = create_environment(cluster) | {
        "PYTHONPATH": str(PACKAGE_DIRECTORY),
        "BOTO_DISABLE_CRT": "true",
    }
    return subprocess.Popen(command, env=environment, text=True, **options)


@pytest.mark.parametrize("command", ["delete", "write"])
def test_forked_pyarrow_workers_repeat_invocation_ids(cluster, writer, bucket, command):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_client(cluster, "forked_pyarrow.py", bucket, **pipes) as process:
        for is_first in True, False, False:
            writer.put_object(Bucket=bucket, Key="lock", Body=b"other client")
            # Within one second, two such requests would be identical to the last byte.
            time.sleep(1 - time.time() % 1)
            print(command, file=process.stdin, flush=True)
            # A later worker's request may be the first one's, which a proxy has signed again.
            assert process.stdout.readline() == ("0\n" if is_first else "OperationAborted\n")
            if not is_first:
                assert read_object(writer, bucket, "lock") == b"other client"
            elif command == "delete":
                assert list_keys(writer, bucket) == []
            else:
                assert read_object(writer, bucket, "lock") == b"worker"


def test_forked_pyarrow_delete_is_applied_or_fails(cluster, writer, bucket):
    """Within one second, the workers' requests are identical to the last byte."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_client(cluster, "forked_pyarrow.py", bucket, **pipes) as process:
        for _ in range(10):
            writer.put_object(Bucket=bucket, Key="lock", Body=b"other client")
            print("delete", file=process.stdin, flush=True)
            is_acknowledged = process.stdout.readline() == "0\n"
            assert list_keys(writer, bucket) == ([] if is_acknowledged else ["lock"])


@pytest.mark.parametrize("size", [0, 30 << 20])
def test_crt_client_uploads_and_downloads(cluster, reader, bucket, tmp_path, size):
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.write_bytes(random.Random(0).randbytes(size))
    with start_client(cluster, "crt_transfer.py", f"/{bucket}/video", source, copy) as process:
        assert process.wait() == 0
    assert copy.read_bytes() == source.read_bytes()
    assert ("-" in reader.head_object(Bucket=bucket, Key="video")["ETag"]) == (size > 0)


def test_old_botocore_continues_after_an_empty_put(cluster, writer, bucket):
    with start_client(cluster, "old_botocore.py", bucket) as process:
        assert process.wait() == 0
    assert list_keys(writer, bucket) == ["empty", "photo"]
