"""SECURITY.md counts learning a key's name without a credential as a vulnerability."""

from pathlib import Path

import pytest
from operated_cluster import OperatedCluster

from s3_clients import create_client

KEY = "private-name.jpg"


class PlaintextKeyError(Exception):
    pass


@pytest.mark.xfail(raises=PlaintextKeyError, strict=True, reason="known issue")
def test_storage_disks_reveal_no_key(tmp_path):
    with OperatedCluster(tmp_path) as cluster:
        client = create_client(cluster)
        client.create_bucket(Bucket="photos")
        client.put_object(Bucket="photos", Key=KEY, Body=bytes(200_000))
        directories = [Path(node["data_directory"]) for node in cluster.list_nodes("storage")]
        paths = [path for directory in directories for path in directory.glob("*.group")]
        assert any(path.stat().st_size > 0 for path in paths)
        if found_paths := [path for path in paths if KEY.encode() in path.read_bytes()]:
            raise PlaintextKeyError(f"key={KEY} is in {found_paths}")
