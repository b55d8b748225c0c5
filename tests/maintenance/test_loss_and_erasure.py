"""Lost objects are reported, and deleted ones leave no trace."""

import contextlib
import json
import os
import random

import pytest
from botocore.exceptions import ClientError
from populated_cluster import BUCKET, PopulatedCluster

from cluster_health import wait_until_healthy
from file_search import create_marker, list_files_with
from local_cluster import wait_until
from s3_clients import create_client, read_object


def test_chunk_that_a_read_finds_unreadable_is_a_problem_until_it_is_deleted(tmp_path):
    def list_problems():
        return json.loads(cluster.read_status("--json"))["problems"]

    with PopulatedCluster(tmp_path, 3) as cluster:
        cluster.check_admin("reclaim")
        for path in tmp_path.rglob("*.group"):
            os.truncate(path, 0)
        client = create_client(cluster, retries={"total_max_attempts": 1})

        def is_loss_reported():
            # A storage node serves a recent fragment from its memory.
            with contextlib.suppress(ClientError):
                read_object(client, BUCKET, "first/0")
            return any("1 object chunks cannot be read" in line for line in list_problems())

        wait_until(is_loss_reported, timeout_seconds=30)
        metric = 'groupstore_state{name="unreadable_chunks"}'
        wait_until(lambda: cluster.sum_metrics("storage")[metric] == 1)
        cluster.client.delete_object(Bucket=BUCKET, Key="first/0")
        wait_until_healthy(cluster)
        wait_until(lambda: cluster.sum_metrics("storage")[metric] == 0)


@pytest.mark.parametrize("erasure_period", ["7d", "10s"])
def test_names_metadata_and_tags_of_deleted_objects_are_erased(tmp_path, erasure_period):
    def put_object(seed, size):
        """Returns the key, and the values of the metadata and the tag."""
        key, value, tag = markers = [create_marker(f"{seed} {size} {index}") for index in range(3)]
        body = random.Random(size).randbytes(size)
        cluster.client.put_object(
            Bucket=BUCKET, Key=key, Body=body, Metadata={"owner": value}, Tagging=f"owner={tag}"
        )
        return markers

    def list_suffixes(marker):
        return {path.suffix for path in list_files_with(cluster, marker)}

    is_periodic, sizes = erasure_period == "10s", [100, 200 << 10, 9 << 20]
    arguments = f"--erasure-period={erasure_period}"
    with PopulatedCluster(tmp_path, 3, arguments, download_grace="1h") as cluster:
        kept_markers = put_object("kept", 100)
        objects = [put_object("compressed", size) for size in sizes]
        if not is_periodic:
            cluster.check_admin("reclaim")
        # A pass has compressed these rows and discarded their log, and the search still finds them.
        values = [value for _, *object_values in objects for value in object_values]
        wait_until(lambda: all(list_suffixes(value) == {".sst"} for value in values))
        objects += [put_object("logged", size) for size in sizes]
        markers = [marker for markers in objects for marker in markers]
        wait_until(lambda: all(list_files_with(cluster, marker) for marker in markers))
        cluster.client.create_multipart_upload(Bucket=BUCKET, Key="unfinished")
        for key, *_ in objects:
            cluster.client.delete_object(Bucket=BUCKET, Key=key)

        if is_periodic:
            wait_until(lambda: not list_files_with(cluster, *markers), timeout_seconds=30)
        else:
            output = cluster.check_admin("reclaim")
            assert "Not erased: the parts of at least 1 uploads" in output
        assert list_files_with(cluster, *markers) == []
        wait_until(lambda: all(".sst" in list_suffixes(marker) for marker in kept_markers))
        assert cluster.is_fully_redundant()
        cluster.verify_objects()


def test_reclaim_names_an_index_node_that_it_cannot_erase(tmp_path):
    with PopulatedCluster(tmp_path, 3) as cluster:
        node = cluster.list_nodes("index")[0]
        cluster.kill_nodes([node])
        result = cluster.run_admin("reclaim")
        assert result.returncode == 1
        assert node["name"] in result.stderr


def test_fsck_resumes_from_its_state_file_and_refuses_another_file(tmp_path):
    state_file = tmp_path / "fsck.json"
    arguments = ["fsck", "--json", f"--state-file={state_file}"]
    with PopulatedCluster(tmp_path / "cluster", 3) as cluster:
        expected = json.loads(cluster.check_admin(*arguments))
        assert not state_file.exists()

        cluster.kill_nodes(cluster.list_nodes("storage"))
        assert "cannot check shard_id=" in cluster.run_admin(*arguments).stderr
        assert "another --read-data" in cluster.run_admin(*arguments, "--read-data").stderr
        # As if every shard had been checked before the nodes failed.
        state = json.loads(state_file.read_text()) | {"cursors": [None] * 4, "report": expected}
        state_file.write_text(json.dumps(state))
        assert json.loads(cluster.check_admin(*arguments)) == expected

        state_file.write_text("notes")
        assert "another kind of file" in cluster.run_admin(*arguments).stderr
        assert state_file.read_text() == "notes"
